//! A tight form for the wide rows of a write, whose columns' names would be most of its JSON.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::{JsonRow, Operation};

/// The columns of some tables, named once for a whole request.
///
/// A `row` or a `set` may then give their values in that order, as a list under the empty name. In such a list,
/// `[]` leaves one column out, and `[n]` leaves out `n`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnLists(pub BTreeMap<String, Vec<String>>);

impl ColumnLists {
    /// Whether it names no table.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Moves the values of all but the `key` columns into a list, and names the columns that are new.
    pub fn shorten(&mut self, op: &mut Operation, key: &[String]) {
        let Some((table, row)) = op.cells() else { return };
        let names = self.0.entry(table.clone()).or_default();
        let kept = JsonRow::from_iter(key.iter().filter_map(|name| row.remove_entry(name)));
        let (mut row, mut list, mut skipped) = (mem::replace(row, kept), Vec::new(), 0);
        for name in names.iter() {
            let Some(value) = row.remove(name) else {
                skipped += 1;
                continue;
            };
            list.extend(gap(mem::take(&mut skipped)).into_iter().chain([value]));
        }
        for (name, value) in row {
            list.extend(gap(mem::take(&mut skipped)).into_iter().chain([value]));
            names.push(name);
        }
        op.cells().expect("it had them above").1.insert(String::new(), list.into());
    }

    /// Gives the values of an operation's list their names.
    pub fn expand(&self, op: &mut Operation) -> Result<(), String> {
        let Some((table, row)) = op.cells() else { return Ok(()) };
        let Some(list) = row.remove("") else { return Ok(()) };
        let (Some(names), Json::Array(list)) = (self.0.get(table), list) else {
            return Err("the empty name is for a list, whose `columns` the request gives".into());
        };
        let mut place = 0_usize;
        for value in list {
            let width = match value.as_array().map(Vec::as_slice) {
                None => {
                    let name = names.get(place).ok_or("its list is longer than its `columns`")?;
                    if row.insert(name.clone(), value).is_some() {
                        return Err(format!("column {name:?} has two values"));
                    }
                    1
                }
                Some([]) => 1,
                Some([count]) if let Some(count) = count.as_u64() => count as usize,
                Some(_) => return Err("in a list, only `[]` and `[n]` leave columns out".into()),
            };
            place = place.saturating_add(width);
        }
        Ok(())
    }
}

/// What leaves so many columns out of a list.
fn gap(columns: usize) -> Option<Json> {
    (columns > 0).then(|| Json::from_iter((columns > 1).then_some(columns)))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn insert(row: Json) -> Operation {
        serde_json::from_value(json!({"op": "insert", "variable": "t", "row": row})).unwrap()
    }

    #[test]
    fn every_choice_of_columns_comes_back_from_a_list_that_grows() {
        let row = |bits: u32| {
            let cells =
                (0..6).filter(|it| bits >> it & 1 == 1).map(|it| (format!("c{it}"), json!(it)));
            insert(Json::Object(cells.collect()))
        };
        let (mut lists, rows) =
            (ColumnLists::default(), Vec::from_iter((0..64).map(|it| row(it * 37 % 64))));
        let mut ops = rows.clone();
        ops.iter_mut().for_each(|op| lists.shorten(op, &["c2".into()]));
        assert_ne!(ops, rows);
        ops.iter_mut().for_each(|op| lists.expand(op).unwrap());
        assert_eq!(ops, rows);
    }

    #[test]
    fn a_list_that_does_not_fit_its_columns_is_refused() {
        let lists = ColumnLists([("t".into(), vec!["a".into(), "b".into()])].into());
        let bad = [
            json!([1, 2, 3]),
            json!([[u64::MAX], [], 1]),
            json!([[-1]]),
            json!([[1, 1]]),
            json!(1),
        ];
        for row in bad.map(|it| json!({"": it})).into_iter().chain([json!({"a": 1, "": [2]})]) {
            assert!(lists.expand(&mut insert(row.clone())).is_err(), "{row}");
        }
        assert!(ColumnLists::default().expand(&mut insert(json!({"": [1]}))).is_err());
    }
}
