//! `CREATE VIEW`.

use sqlparser::{
    ast::{Ident, Query},
    tokenizer::TokenWithSpan,
};

use super::{
    Fault, Outcome,
    misread::Misreadings,
    query::{Binder, Duplicates, Heading},
    statement::{Statement, is_word, name_of},
    variable::declared_name,
};
use crate::Draft;

/// A view, as written.
pub(super) struct View {
    pub name: Ident,
    columns: Option<Vec<Ident>>,
    query: Box<Query>,
    tokens: Vec<TokenWithSpan>,
    misreadings: Misreadings,
}

impl View {
    /// Reads what follows `CREATE VIEW`.
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        let name = declared_name(statement)?;
        let columns =
            statement.eat("(").then(|| statement.closed_list(Statement::name)).transpose()?;
        statement.expect("AS")?;
        let query = statement.query()?;
        let (tokens, misreadings) = (statement.tokens.clone(), statement.misreadings.clone());
        Ok(Self { name, columns, query, tokens, misreadings })
    }

    /// `declared` names every relation in the file, including those still to come.
    pub fn declare(&self, draft: &mut Draft, declared: &[String]) -> Outcome<()> {
        let binder = Binder {
            app: draft.app(),
            declared,
            may_read: &|_| true,
            tokens: &self.tokens,
            misreadings: &self.misreadings,
        };
        let rows = binder.query(&self.query, Duplicates::Merge)?;
        let headings = match &self.columns {
            Some(columns) => columns.iter().map(Heading::from).collect(),
            None => rows.headings,
        };
        let unnamed = |heading: &Heading| {
            Fault::new("this column has no name", "add `AS some_name`").or_at(heading.span)
        };
        let names =
            headings.iter().map(|heading| heading.name.as_ref().ok_or_else(|| unnamed(heading)));
        let names = names.collect::<Outcome<Vec<_>>>()?;
        let spans: Vec<_> = headings.iter().map(|heading| heading.span).collect();
        let declared = draft.view(&name_of(&self.name), &names, &rows.plan);
        let view = declared.map_err(|error| Fault::among(error, &spans))?;
        let is_later = |id| draft.app().is_unknown_to_c662031f(id);
        if rows.plan.has_top_or_left_join()
            || has_later_words(&self.tokens)
            || rows.plan.variables().into_iter().any(is_later)
        {
            draft.note_later_view(view);
        }
        Ok(())
    }
}

/// Whether a view uses `AVG`, `FILTER`, `EXISTS` or `ILIKE`. They leave no trace in a plan, and with tops and left
/// joins they are all that the language of views had gained when `cd8b256e` was released.
fn has_later_words(tokens: &[TokenWithSpan]) -> bool {
    let phrases: [&[&str]; 4] =
        [&["AVG", "("], &["FILTER", "(", "WHERE"], &["EXISTS", "("], &["ILIKE"]];
    let is_phrase = |at: usize, phrase: &[&str]| {
        let tokens = tokens.get(at..at + phrase.len());
        tokens.is_some_and(|it| it.iter().zip(phrase).all(|(it, word)| is_word(&it.token, word)))
    };
    (0..tokens.len()).any(|at| phrases.iter().any(|phrase| is_phrase(at, phrase)))
}
