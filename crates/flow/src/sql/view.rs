//! `CREATE VIEW`.

use sqlparser::{
    ast::{Ident, Query},
    tokenizer::TokenWithSpan,
};

use super::{
    Fault, Outcome,
    misread::Misreadings,
    query::{Binder, Duplicates, Heading},
    statement::{Statement, name_of},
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
        declared.map(drop).map_err(|error| Fault::among(error, &spans))
    }
}
