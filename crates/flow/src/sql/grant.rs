//! `GRANT`: who may read and write what, and how much.

use sqlparser::{
    ast::Ident,
    tokenizer::{Span, Token},
};

use super::{
    Fault, Outcome,
    statement::{Statement, name_of},
};
use crate::{App, Definition, Draft, Limits, RelationId, Right};

/// A grant, as written.
pub(super) struct Grant {
    privileges: Vec<Privilege>,
    relations: Vec<Ident>,
    roles: Vec<Ident>,
    limits: Limits,
    /// The same, with the default in place of none.
    row_limits: Limits,
    /// Where the `WITH` is.
    with: Option<Span>,
    /// Where `WITH UNMATCHED ROWS` is.
    unmatched: Option<Span>,
}

#[derive(Clone, Copy, PartialEq)]
enum Privilege {
    All,
    Select,
    Insert,
    UpdateOrDelete,
}

const PRIVILEGES: &[(&str, Privilege)] = &[
    ("ALL PRIVILEGES", Privilege::All),
    ("ALL", Privilege::All),
    ("SELECT", Privilege::Select),
    ("INSERT", Privilege::Insert),
    ("UPDATE", Privilege::UpdateOrDelete),
    ("DELETE", Privilege::UpdateOrDelete),
];

impl Grant {
    /// Reads what follows `GRANT`.
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        let privileges = parse_privileges(statement)?;
        statement.expect("ON")?;
        let span = statement.span();
        if statement.eat("SCHEMA public") {
            let help = "remove this GRANT: there are no schemas";
            return Err(Fault::unsupported("a right on a schema", help).or_at(span));
        }
        statement.eat("TABLE");
        let relations = statement.list(Statement::relation_name)?;
        statement.expect("TO")?;
        let roles = statement.list(parse_role)?;
        let mut limits =
            if privileges.contains(&Privilege::All) { Limits::NONE } else { Limits::DEFAULT };
        let unmatched = Some(statement.span()).filter(|_| statement.eat("WITH UNMATCHED ROWS"));
        let with = Some(statement.span()).filter(|_| statement.eat("WITH"));
        if with.is_some() {
            parse_limits(statement, &mut limits)?;
        }
        let or = |given, default| if given == u64::MAX { default } else { given };
        let Limits { amount, keys } = Limits::DEFAULT;
        let row_limits = Limits { amount: or(limits.amount, amount), keys: or(limits.keys, keys) };
        Ok(Self { privileges, relations, roles, limits, row_limits, with, unmatched })
    }

    pub fn apply(&self, draft: &mut Draft) -> Outcome<()> {
        let mut limits_apply = false;
        for relation in &self.relations {
            let id = find(draft.app(), relation)?;
            let definition = &draft.app()[id].definition;
            let all = self.privileges.contains(&Privilege::All);
            let reads =
                all && draft.app()[id].is_live() || self.privileges.contains(&Privilege::Select);
            let writes = self.privileges.contains(&Privilege::Insert)
                || all && !matches!(definition, Definition::View(_));
            let is_device_table = draft.app()[id].is_device_table();
            limits_apply |=
                writes && (is_device_table || matches!(definition, Definition::Tally(_)));
            let is_view = matches!(definition, Definition::View(_));
            if let Some(span) = self.unmatched.filter(|_| !is_view) {
                let message =
                    format!("`{}` is no view, so it has no unmatched rows", name_of(relation));
                return Err(Fault::new(message, "grant it in a statement of its own").or_at(span));
            }
            for role in self.roles.iter().map(name_of) {
                if self.unmatched.is_some() {
                    draft.grant_unmatched(&role, id);
                }
                // Rows are large, and `ALL` is the usual grant on them. So only an operator's has no limits.
                let is_limited = is_device_table && role != "operator";
                let limits = if is_limited { self.row_limits } else { self.limits };
                let rights = [reads.then_some(Right::Read), writes.then_some(Right::Write(limits))];
                for right in rights.into_iter().flatten() {
                    draft.grant(&role, id, right).map_err(Fault::at(relation))?;
                }
            }
        }
        match self.with {
            Some(span) if !limits_apply => {
                let help =
                    "limits bound writes to tallies: remove them, or grant INSERT on a tally";
                Err(Fault::new("these limits would limit nothing", help).or_at(span))
            }
            _ => Ok(()),
        }
    }
}

/// Reads what follows `GRANT EXPORT`, and returns the roles.
pub(super) fn parse_exporters(statement: &mut Statement) -> Outcome<Vec<Ident>> {
    let help = "the export is drained as a whole: write GRANT EXPORT TO role";
    statement.expect("TO").map_err(|fault| fault.with_help(help))?;
    statement.list(parse_role)
}

pub(super) fn find(app: &App, relation: &Ident) -> Outcome<RelationId> {
    let name = name_of(relation);
    let known = app.relations().map(|(_, relation)| relation.name.as_str());
    app.find(&name)
        .ok_or_else(|| Fault::unknown("table or view", &name, known).or_at(relation.span))
}

fn parse_privileges(statement: &mut Statement) -> Outcome<Vec<Privilege>> {
    let span = statement.span();
    let privileges = statement.list(|statement| {
        statement.choose(PRIVILEGES).ok_or_else(|| statement.expected("SELECT, INSERT or ALL"))
    })?;
    if statement.next() == &Token::LParen {
        let help = "make a view of those columns, and grant that";
        return Err(Fault::unsupported("a grant on columns", help).or_at(statement.span()));
    }
    if privileges.contains(&Privilege::UpdateOrDelete) && !privileges.contains(&Privilege::Insert) {
        let help = "grant INSERT: it is the right to write, which covers updates and deletes";
        return Err(Fault::unsupported("UPDATE or DELETE without INSERT", help).or_at(span));
    }
    Ok(privileges)
}

fn parse_role(statement: &mut Statement) -> Outcome<Ident> {
    let span = statement.span();
    if statement.eat("PUBLIC") {
        let help = "every token has a role: name each role that should have this right";
        return Err(Fault::unsupported("PUBLIC", help).or_at(span));
    }
    statement.name()
}

fn parse_limits(statement: &mut Statement, limits: &mut Limits) -> Outcome<()> {
    if !statement.eat("(") {
        let help = "write limits as WITH (max_amount = 1000, max_keys = 100)";
        return Err(statement.expected("`(`").with_help(help));
    }
    let mut seen = Vec::new();
    statement.closed_list(|statement| {
        let ident = statement.name()?;
        let name = name_of(&ident);
        let limit = match name.as_str() {
            _ if seen.contains(&name) => {
                Err(Fault::new(format!("`{name}` is given twice"), "keep one"))
            }
            "max_amount" => Ok(&mut limits.amount),
            "max_keys" => Ok(&mut limits.keys),
            _ => Err(Fault::unknown("limit", &name, ["max_amount", "max_keys"])),
        };
        *limit.map_err(Fault::at(&ident))? = parse_limit(statement)?;
        seen.push(name);
        Ok(())
    })?;
    Ok(())
}

fn parse_limit(statement: &mut Statement) -> Outcome<u64> {
    statement.expect("=")?;
    let text = statement.next().to_string();
    match text.parse() {
        Ok(limit @ 1..) => statement.expect(&text).map(|()| limit),
        _ => Err(statement
            .expected("a whole number above zero")
            .with_help("write one, such as 1000")),
    }
}
