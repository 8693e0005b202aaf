//! Plans as trees of text, one operator a line.

use std::fmt;

use crate::{Aggregate, App, Expr, Plan, RelationId, SortKey};

/// The name of a constant `TRUE` from the right side of a left join, by which absence is tested.
pub(crate) const MATCHED: &str = "{matched}";

impl Plan {
    /// The plan as a tree, with the names that `app` gives to relations and columns.
    pub fn explain(&self, app: &App) -> String {
        self.draw(Some(app)).lines.join("\n")
    }

    /// This operator's line alone.
    pub(super) fn label(&self, app: &App) -> String {
        self.draw(Some(app)).lines.swap_remove(0)
    }

    /// The name, or the formula, of each of its columns.
    pub(crate) fn column_names(&self, app: &App) -> Vec<String> {
        self.draw(Some(app)).names
    }

    fn draw(&self, app: Option<&App>) -> Drawing {
        let mut inputs: Vec<_> = self.inputs().into_iter().map(|input| input.draw(app)).collect();
        let (line, names) = self.describe(&inputs, app);
        for query in self.subqueries() {
            let mut drawing = query.draw(app);
            drawing.lines[0].insert_str(0, "subquery: ");
            inputs.push(drawing);
        }
        let mut lines = vec![line];
        for (index, input) in inputs.iter().enumerate() {
            let (branch, trunk) =
                if index + 1 == inputs.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            let margins = std::iter::once(branch).chain(std::iter::repeat(trunk));
            lines.extend(margins.zip(&input.lines).map(|(margin, line)| format!("{margin}{line}")));
        }
        // Without the application a scan's width is unknown, so names would land on wrong columns.
        Drawing { lines, names: app.map(|_| names).unwrap_or_default() }
    }

    /// This operator's line, and the names of its columns.
    fn describe(&self, inputs: &[Drawing], app: Option<&App>) -> (String, Vec<String>) {
        let mut names: Vec<_> = inputs.iter().flat_map(|input| input.names.clone()).collect();
        let line = match self {
            Self::Scan(id) => {
                let (relation, columns) = names_of(*id, app);
                names = columns;
                format!("Scan {relation}")
            }
            Self::Map { columns, .. } => {
                let line = format!("Map [{}]", Expr::show_list(columns, &names));
                names = columns.iter().map(|column| abridged(column, &names)).collect();
                line
            }
            Self::Filter { condition, .. } => format!("Filter [{}]", condition.show(&names)),
            Self::Product { .. } => "Product".into(),
            Self::Join { on, condition, .. } | Self::LeftJoin { on, condition, .. } => {
                let pair = |(left, right): &(Expr, Expr)| {
                    format!("{} = {}", left.show(&inputs[0].names), right.show(&inputs[1].names))
                };
                let on = on.iter().map(pair).collect::<Vec<_>>().join(", ");
                let rest = condition.as_ref().map(|c| format!(" where [{}]", c.show(&names)));
                let kind = if matches!(self, Self::Join { .. }) { "Join" } else { "LeftJoin" };
                if matches!(self, Self::LeftJoin { .. }) {
                    let right = names.iter_mut().skip(inputs[0].names.len());
                    right.filter(|name| *name == "{true}").for_each(|name| *name = MATCHED.into());
                }
                format!("{kind} [{on}]{}", rest.unwrap_or_default())
            }
            Self::Top { order, limit, .. } => {
                format!("Top {limit} by [{}]", SortKey::show_list(order, &names))
            }
            Self::Union { .. } => return ("Union".into(), inputs[0].names.clone()),
            Self::Intersect { .. } => return ("Intersect".into(), inputs[0].names.clone()),
            Self::Fold { group, aggregates, .. } => {
                let results: Vec<_> = aggregates.iter().map(|a| a.show(&names)).collect();
                names = group.iter().map(|column| Expr::Column(*column).show(&names)).collect();
                let line = format!("Fold [{}] by [{}]", results.join(", "), names.join(", "));
                names.extend(results);
                line
            }
            Self::Lookup { tally, key, .. } => {
                let (tally, columns) = names_of(*tally, app);
                let line = format!("Lookup {tally} [{}]", Expr::show_list(key, &names));
                names.push(columns.get(key.len()).cloned().unwrap_or(tally));
                line
            }
        };
        (line, names)
    }
}

/// Relations and columns show as their positions. [`Plan::explain`] gives their names.
impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.draw(None).lines.join("\n"))
    }
}

struct Drawing {
    lines: Vec<String>,
    names: Vec<String>,
}

impl SortKey {
    pub(crate) fn show_list(order: &[Self], names: &[String]) -> String {
        let show = |key: &Self| {
            let direction = match (key.is_descending, key.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
            Expr::Column(key.column).show(names) + direction
        };
        Vec::from_iter(order.iter().map(show)).join(", ")
    }
}

impl Aggregate {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Count | Self::CountOf(_) => "COUNT",
            Self::Sum(_) => "SUM",
            Self::Min(_) => "MIN",
            Self::Max(_) => "MAX",
        }
    }

    fn show(self, names: &[String]) -> String {
        let column = self.column().map_or("*".into(), |column| Expr::Column(column).show(names));
        format!("{}({column})", self.name())
    }
}

/// The name of a relation, and those of its columns.
fn names_of(id: RelationId, app: Option<&App>) -> (String, Vec<String>) {
    let Some(relation) = app.and_then(|app| app.get(id)) else {
        return (format!("@{}", id.0), vec![]);
    };
    let columns = relation.columns.iter().map(|c| format!("{}.{}", relation.name, c.name));
    (relation.name.clone(), columns.collect())
}

/// A computed column goes by its formula, cut short so that formulas of formulas stay small.
fn abridged(column: &Expr, names: &[String]) -> String {
    const CHARACTERS_MAX: usize = 48;
    let text = column.show(names);
    match text.char_indices().nth(CHARACTERS_MAX) {
        _ if column.as_column().is_some() => text,
        Some((end, _)) => format!("{{{}…}}", &text[..end]),
        None => format!("{{{text}}}"),
    }
}
