//! A key as one word of a command line.

use anyhow::{Result, ensure};
use driftwood::flow::Type;
use driftwood_client::api::{JsonKey, value_from_text};
use driftwood_text::{
    Lines,
    csv::{Dialect, Record},
};

/// A key whose columns have `types`, or its first columns, with commas between them.
pub fn parse(types: &[Type], text: Option<&str>) -> Result<JsonKey> {
    let parts = text.map(|text| split(types, text)).transpose()?.unwrap_or_default();
    Ok(types.iter().zip(parts).map(|(&ty, part)| value_from_text(ty, &part)).collect())
}

/// Quotes count only where they are needed: if a text comes before another column. Otherwise the
/// last column takes any commas that are left over.
fn split(types: &[Type], text: &str) -> Result<Vec<String>> {
    if !types.iter().rev().skip(1).any(|&ty| ty == Type::Text) {
        return Ok(text.splitn(types.len(), ',').map(String::from).collect());
    }
    let (mut lines, mut record) = (Lines::new(text.as_bytes()), Record::default());
    let is_empty = !record.read(&mut lines, Dialect { separator: b',', is_padded: false })?;
    let is_whole = lines.into_rest().is_empty() && !text.ends_with(['\r', '\n']);
    ensure!(
        is_whole && record.fields().len() <= types.len(),
        "the key has {} columns; put double quotes around a text that has a comma or a line end, as in '\"a, b\",c'",
        types.len()
    );
    let parts = record.fields().map(|field| String::from_utf8_lossy(field.bytes).into_owned());
    Ok(parts.chain(is_empty.then(String::new)).collect())
}

#[cfg(test)]
mod tests {
    use Type::{Int, Text};

    use super::*;

    #[test]
    fn a_comma_belongs_to_a_text_only_where_that_is_certain() {
        assert_eq!(split(&[Text], "\"a\",b").unwrap(), ["\"a\",b"]);
        assert_eq!(split(&[Int, Text], "1,a,b").unwrap(), ["1", "a,b"]);
        assert_eq!(split(&[Text, Text], "\"a, b\",c").unwrap(), ["a, b", "c"]);
        assert_eq!(split(&[Text, Text], "").unwrap(), [""]);
        for unclear in ["a, b,c", "\"a,b", "a\nb,c", "a,b\n"] {
            assert!(split(&[Text, Text], unclear).is_err(), "{unclear}");
        }
    }
}
