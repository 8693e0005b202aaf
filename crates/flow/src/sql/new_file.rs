//! What is refused only in a file that is new to a cluster.
//!
//! Edges and devices store their SQL, and compile it at each start. So whatever any release has
//! taken must compile for good, and mean the same. A rule that is added later goes here.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{Fault, SqlError, error::offset, locate, statement};
use crate::{App, Grant, Right};

impl App {
    /// Checks a file with which a cluster is to start, or which is to follow `old`.
    pub fn check_as_new(&self, old: Option<&Self>) -> Result<(), SqlError> {
        let statements = statement::split(self.source()).unwrap_or_default();
        let mut pairs = statements.iter().flat_map(|tokens| tokens.windows(2));
        if let Some(fault) = pairs.find_map(|pair| misread(&pair[0], &pair[1], self.source())) {
            return Err(fault.in_source(self.source()));
        }
        let mut reads = self.grants().iter().filter(|grant| grant.right == Right::Read);
        reads.try_for_each(|grant| self.check_unmatched(grant, old))
    }

    /// A grant that gives away rows outside its view must say so, unless it gave them before.
    fn check_unmatched(&self, grant: &Grant, old: Option<&Self>) -> Result<(), SqlError> {
        let (role, view) = (&grant.role, grant.relation);
        let gave = |old: &Self| old.may_read(role, view) && old.has_edition(self.edition(view));
        if self.unmatched_grants.contains(&(role.clone(), view)) || old.is_some_and(gave) {
            return Ok(());
        }
        let hidden = self.unmatched(view).into_iter().filter(|(id, _)| !self.may_read(role, *id));
        let (name, hidden) = (&self[view].name, Vec::from_iter(hidden.map(|(_, name)| name)));
        if hidden.is_empty() {
            return Ok(());
        }
        let message = format!(
            "`{name}` would send `{role}` rows of {} that are not in the view, because its holder \
             does a join with a tally or an aggregate itself",
            hidden.join(" and ")
        );
        let help = format!(
            "if that is meant, write GRANT SELECT ON {name} TO {role} WITH UNMATCHED ROWS; if not, \
             join only tables, and have a server keep them up to date"
        );
        Err(locate(self.source(), name, None, message, &help))
    }
}

/// Whether `token` is read in a way that its author cannot have meant.
fn misread(before: &TokenWithSpan, token: &TokenWithSpan, source: &str) -> Option<Fault> {
    let (message, help) = match (&before.token, &token.token) {
        (Token::Number(number, _), Token::Word(word)) if before.span.end == token.span.start => (
            format!("`{number}{word}` is read as {number} and then a name"),
            "write a number with digits alone, and a space before any word that follows it",
        ),
        (_, Token::Word(word))
            if word.quote_style.is_none()
                && ["ISNULL", "NOTNULL"].contains(&&*word.value.to_ascii_uppercase()) =>
        {
            (
                format!("`{word}` is read as a name"),
                "write IS NULL or IS NOT NULL, or quote the name",
            )
        }
        (_, Token::HexStringLiteral(digits))
            if source[offset(source, token.span.start)..].starts_with('0') =>
        {
            (
                format!("`0x{digits}` is read as bytes"),
                "write a number in decimal, or bytes as X'0aff'",
            )
        }
        _ => return None,
    };
    Some(Fault::new(message, help).or_at(token.span))
}
