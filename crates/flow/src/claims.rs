//! What a token says of its bearer, as SQL reads it with `auth.uid()` and `auth.jwt()`.

use std::{borrow::Cow, sync::Arc};

use arcstr::ArcStr;
use serde_json::{Map, Value as Json};

/// A subject and its named claims. A clone shares both, and a subject without claims has no map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Claims {
    subject: ArcStr,
    /// `None` if there are none, so that equal claims compare equal.
    named: Option<Arc<Map<String, Json>>>,
    /// Empty but where the feed of a device table is sliced. No SQL reads it.
    role: ArcStr,
}

impl Claims {
    /// Fields of a token that are not claims. Most change with each renewal, and `GRANT` tests the role.
    pub const RESERVED: [&str; 6] = ["role", "home", "exp", "iat", "nbf", "jti"];

    /// The longest token, with all its claims, in bytes.
    pub const TOKEN_BYTES_MAX: usize = 16 << 10;

    /// A subject without named claims.
    pub fn new(subject: &str) -> Self {
        Self { subject: subject.into(), ..Self::default() }
    }

    /// From the payload of a token, less the [reserved](Self::RESERVED) fields.
    pub fn from_json(subject: &str, mut payload: Map<String, Json>) -> Self {
        payload.retain(|name, value| {
            let repeats_the_subject = name == "sub" && value == subject;
            !repeats_the_subject && !Self::RESERVED.contains(&name.as_str())
        });
        Self { named: (!payload.is_empty()).then(|| Arc::new(payload)), ..Self::new(subject) }
    }

    /// Adds or replaces a claim: `with("game", "chess")`, or `with("teams", ["red", "blue"])`.
    #[must_use]
    pub fn with(mut self, name: &str, value: impl Into<Json>) -> Self {
        Arc::make_mut(self.named.get_or_insert_default()).insert(name.into(), value.into());
        self
    }

    /// The same claims, for slicing device tables by the policies of `role`.
    #[must_use]
    pub fn in_role(&self, role: &str) -> Self {
        Self { role: role.into(), ..self.clone() }
    }

    /// The role in which they are read, if one has been given.
    pub fn role(&self) -> &str {
        &self.role
    }

    /// What `auth.uid()` gives: the subject as the cluster knows it.
    pub fn subject(&self) -> &str {
        &self.subject
    }

    /// The named claims, if there are any. [`Self::from_json`] reads them back.
    pub fn named(&self) -> Option<&Map<String, Json>> {
        self.named.as_deref()
    }

    /// A hash of the named claims, which is the same on every machine.
    pub fn digest(&self) -> u64 {
        self.named().map_or(0, |named| crate::app::digest(&as_jsonb(&named.clone().into())))
    }

    /// What `auth.jwt()->'a'->>'b'` gives in PostgreSQL, for the path `["a", "b"]`. `None` is `NULL`.
    /// A step into a list is an index, which counts from the end if it is negative.
    pub fn text(&self, path: &[impl AsRef<str>]) -> Option<Cow<'_, str>> {
        match (self.find(path), path) {
            (Some(value), _) => as_text(value),
            (None, [name]) if name.as_ref() == "sub" => Some(Cow::Borrowed(&self.subject)),
            (None, _) => None,
        }
    }

    /// The elements of the list at `path` as texts, without its nulls. Any other claim is a list of
    /// one, and a missing claim is an empty list.
    pub fn list(&self, path: &[impl AsRef<str>]) -> Vec<Cow<'_, str>> {
        match self.find(path) {
            Some(Json::Array(elements)) => elements.iter().filter_map(as_text).collect(),
            _ => Vec::from_iter(self.text(path)),
        }
    }

    fn find(&self, path: &[impl AsRef<str>]) -> Option<&Json> {
        let (first, rest) = path.split_first()?;
        rest.iter().try_fold(self.named()?.get(first.as_ref())?, |value, step| match value {
            Json::Array(elements) => {
                let index: isize = step.as_ref().parse().ok()?;
                let start = if index < 0 { elements.len() } else { 0 };
                elements.get(start.checked_add_signed(index)?)
            }
            _ => value.get(step.as_ref()),
        })
    }
}

fn as_text(value: &Json) -> Option<Cow<'_, str>> {
    /// From here on, a float stands for several integers.
    const EXACT_MAX: f64 = (1u64 << 53) as f64;
    match value {
        Json::Null => None,
        Json::String(text) => Some(Cow::Borrowed(text)),
        // An id of over 64 bits has been rounded, and might now be someone else's.
        Json::Number(number) if number.is_f64() && number.as_f64()?.abs() >= EXACT_MAX => None,
        other => Some(Cow::Owned(as_jsonb(other))),
    }
}

/// PostgreSQL prints a space after each comma and colon, and shorter keys first.
fn as_jsonb(value: &Json) -> String {
    match value {
        Json::Array(elements) => {
            format!("[{}]", Vec::from_iter(elements.iter().map(as_jsonb)).join(", "))
        }
        Json::Object(fields) => {
            let mut fields = Vec::from_iter(fields);
            fields.sort_by_key(|&(name, _)| (name.len(), name));
            let field = |(name, value): (&String, _)| {
                format!("{}: {}", Json::from(name.as_str()), as_jsonb(value))
            };
            format!("{{{}}}", Vec::from_iter(fields.into_iter().map(field)).join(", "))
        }
        scalar => scalar.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(json: &str) -> Claims {
        Claims::from_json("me", serde_json::from_str(json).unwrap())
    }

    #[test]
    fn claims_read_as_in_postgresql() {
        let claims = parse(
            r#"{"n": 7, "x": 1.5, "on": true, "none": null, "huge": 123456789012345678901234567890,
                "app": {"teams": ["red", 2, null], "id": "a\"b"}}"#,
        );
        let cases: [(&[&str], _); 11] = [
            (&["sub"], Some("me")),
            (&["n"], Some("7")),
            (&["x"], Some("1.5")),
            (&["on"], Some("true")),
            (&["none"], None),
            (&["huge"], None),
            (&["n", "deeper"], None),
            (&["app", "id"], Some("a\"b")),
            (&["app", "teams", "-2"], Some("2")),
            (&["app", "teams", "-4"], None),
            (&["app"], Some(r#"{"id": "a\"b", "teams": ["red", 2, null]}"#)),
        ];
        for (path, expected) in cases {
            assert_eq!(claims.text(path).as_deref(), expected, "{path:?}");
        }
        assert_eq!(claims.list(&["app", "teams"]), ["red", "2"]);
        assert_eq!(claims.list(&["n"]), ["7"]);
        assert!(claims.list(&["missing"]).is_empty());
    }

    #[test]
    fn a_renewed_token_has_the_same_claims() {
        assert_eq!(parse(r#"{"sub": "me", "role": "phone", "exp": 1}"#), Claims::new("me"));
        let expected = Claims::new("me").with("b", ["x"]).with("a", "1");
        assert_eq!(parse(r#"{"a": "1", "jti": "7", "b": ["x"]}"#), expected);
    }
}
