//! `WITH (…)` after the columns of a variable.

use sqlparser::{parser::Parser, tokenizer::Token};

use super::{
    Fault, Outcome,
    statement::{Statement, name_of},
};
use crate::Export;

const EXPORTS: &[(&str, Export)] =
    &[("'only'", Export::Only), ("'also'", Export::Also), ("'never'", Export::Never)];

/// Each is `None` if it is not given.
#[derive(Default)]
pub(super) struct Options {
    pub export: Option<Export>,
    pub keep_days: Option<u16>,
    /// `writers = 'devices'`, and not `'servers'`.
    pub is_for_devices: Option<bool>,
}

impl Options {
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        let mut options = Self::default();
        if statement.eat("WITH (") {
            statement.closed_list(|statement| options.parse_one(statement))?;
        }
        Ok(options)
    }

    fn parse_one(&mut self, statement: &mut Statement) -> Outcome<()> {
        let ident = statement.name()?;
        let name = name_of(&ident);
        let is_repeated = match name.as_str() {
            "export" => self.export.replace(parse_export(statement)?).is_some(),
            "keep" => self.keep_days.replace(parse_keep(statement)?).is_some(),
            "writers" => self.is_for_devices.replace(parse_writers(statement)?).is_some(),
            _ => {
                let fault = Fault::unknown("option", &name, ["export", "keep", "writers"]);
                return Err(fault.or_at(ident.span));
            }
        };
        if is_repeated {
            let fault = Fault::new(format!("`{name}` is given twice"), "keep one");
            return Err(fault.or_at(ident.span));
        }
        Ok(())
    }
}

fn parse_writers(statement: &mut Statement) -> Outcome<bool> {
    statement.expect("=")?;
    let writers = statement.choose(&[("'devices'", true), ("'servers'", false)]);
    writers.ok_or_else(|| statement.expected("'devices' or 'servers'"))
}

fn parse_keep(statement: &mut Statement) -> Outcome<u16> {
    statement.expect("=")?;
    let fault = statement.expected("a number of days, from 1 to 65535");
    let days = statement.parse(Parser::parse_literal_uint).ok().and_then(|it| it.try_into().ok());
    days.filter(|&days| days > 0).ok_or(fault.with_help("keep = 2 keeps yesterday and today"))
}

fn parse_export(statement: &mut Statement) -> Outcome<Export> {
    statement.expect("=")?;
    statement.choose(EXPORTS).ok_or_else(|| {
        let help = match statement.next() {
            Token::Word(_) => "put it in single quotes",
            _ => "'only' keeps the totals off the edges, and 'also' lets views read them too",
        };
        statement.expected("'only', 'also' or 'never'").with_help(help)
    })
}
