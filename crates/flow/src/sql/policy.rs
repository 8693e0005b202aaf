//! `CREATE POLICY`: which keys a role may write.

use sqlparser::{
    ast::{self, Ident},
    parser::Parser,
    tokenizer::TokenWithSpan,
};

use super::{
    Fault, Outcome,
    expression::Expressions,
    grant::find,
    misread::Misreadings,
    query::{Heading, Rows},
    scope::Scope,
    statement::{Statement, is_word, name_of},
};
use crate::{App, Expr, Plan, Policy as Compiled, RelationId, TooLarge, expr::Domain};

const POLICIES: TooLarge = TooLarge { what: "policies, counted once for each role", limit: 1024 };
const READS_HELP: &str = "write FOR INSERT … WITH CHECK (…), which covers every write. To confine \
                          reads, grant a view whose WHERE tests auth.uid() or auth.jwt()";
const KEYS_HELP: &str = "a device must be able to check it offline, so compare only the key's \
                         columns, constants, auth.uid() and auth.jwt()";

/// A policy, as written.
pub(super) struct Policy {
    name: Ident,
    relation: Ident,
    is_restrictive: bool,
    /// Empty for `PUBLIC`: every role that may write the relation.
    roles: Vec<Ident>,
    check: ast::Expr,
    misreadings: Misreadings,
}

impl Policy {
    /// Reads what follows `CREATE POLICY`.
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        let name = statement.name()?;
        statement.expect("ON")?;
        let relation = statement.relation_name()?;
        let is_restrictive = !statement.eat("AS PERMISSIVE") && statement.eat("AS RESTRICTIVE");
        if !statement.eat("FOR INSERT") {
            let fault = Fault::unsupported("a policy that is not FOR INSERT", READS_HELP);
            return Err(fault.or_at(statement.span()));
        }
        let mut roles = if statement.eat("TO") { statement.list(Statement::name)? } else { vec![] };
        if roles.iter().any(|role| name_of(role) == "public") {
            roles.clear();
        }
        if is_word(statement.next(), "USING") {
            return Err(Fault::unsupported("USING in a policy", READS_HELP).or_at(statement.span()));
        }
        statement.expect("WITH CHECK")?;
        statement.expect("(")?;
        let check = statement.parse(Parser::parse_expr)?;
        statement.expect(")")?;
        // `(SELECT auth.uid())` has no FROM, and `IS DISTINCT FROM` needs no SELECT.
        let mut tokens =
            statement.tokens.windows(2).skip_while(|it| !is_word(&it[0].token, "SELECT"));
        let is_from = |it: &&[TokenWithSpan]| {
            is_word(&it[1].token, "FROM") && !is_word(&it[0].token, "DISTINCT")
        };
        if let Some([_, from]) = tokens.find(is_from) {
            return Err(Fault::new("a policy cannot read a table", KEYS_HELP).or_at(from.span));
        }
        Ok(Self {
            name,
            relation,
            is_restrictive,
            roles,
            check,
            misreadings: statement.misreadings.clone(),
        })
    }

    /// Adds it to `app`, which must have all its grants.
    pub fn apply(&self, app: &mut App) -> Outcome<()> {
        let (relation, name) = (find(app, &self.relation)?, name_of(&self.name));
        let table = &app[relation].name;
        if app[relation].is_view() {
            let fault = Fault::new(format!("`{table}` is a view, which nobody writes"), READS_HELP);
            return Err(fault.or_at(self.relation.span));
        }
        if app.policies.iter().any(|it| it.relation == relation && it.name == name) {
            let message = format!("`{table}` already has a policy `{name}`");
            return Err(Fault::new(message, "give this one another name").or_at(self.name.span));
        }
        let may_write = |role: &str| app.may_write(role, relation).is_some();
        if let Some(ident) = self.roles.iter().find(|role| !may_write(&name_of(role))) {
            let role = name_of(ident);
            let message =
                format!("`{role}` may not write `{table}`, so this would confine nothing");
            let help = format!("check the role's name, or add GRANT INSERT ON {table} TO {role}");
            return Err(Fault::new(message, help).or_at(ident.span));
        }
        let check = self.bind(app, relation)?;
        let is_named =
            |role: &str| self.roles.is_empty() || self.roles.iter().any(|it| name_of(it) == role);
        let roles = app.roles().into_iter().filter(|role| is_named(role) && may_write(role));
        let roles = Vec::from_iter(roles.map(String::from));
        POLICIES.check(app.policies.len() + roles.len()).map_err(Fault::at(&self.name))?;
        let is_restrictive = self.is_restrictive;
        app.policies.extend(roles.into_iter().map(|role| Compiled {
            name: name.clone(),
            role,
            relation,
            is_restrictive,
            check: check.clone(),
        }));
        Ok(())
    }

    /// Refuses a restrictive policy that stands alone, under which PostgreSQL would allow no write at all.
    pub fn check_among_all(&self, app: &App) -> Outcome<()> {
        let (relation, name) = (find(app, &self.relation)?, name_of(&self.name));
        let on_relation = || app.policies.iter().filter(|it| it.relation == relation);
        let is_alone =
            |own: &&Compiled| on_relation().all(|it| it.role != own.role || it.is_restrictive);
        on_relation().filter(|it| it.name == name).find(is_alone).map_or(Ok(()), |own| {
            let message = format!(
                "`{}` has only restrictive policies here, so it could write nothing",
                own.role
            );
            Err(Fault::new(message, "remove AS RESTRICTIVE from one of them").or_at(self.name.span))
        })
    }

    fn bind(&self, app: &App, id: RelationId) -> Outcome<Expr> {
        let relation = &app[id];
        let columns = relation.columns.iter();
        let rows = Rows {
            plan: Plan::Scan(id).into(),
            row: columns.clone().map(Domain::from).collect(),
            headings: columns
                .map(|it| Heading { name: Some(it.name.clone()), span: self.relation.span })
                .collect(),
        };
        let scope = Scope::new(Some(&relation.name), rows);
        let check =
            Expressions::new(&scope, "a policy", &self.misreadings).condition(&self.check)?;
        if check.reads_today() {
            let message =
                "a policy cannot read CURRENT_DATE, since a write may be judged days later";
            return Err(Fault::within(&self.check)(Fault::new(message, KEYS_HELP)));
        }
        match check.columns().into_iter().find(|&column| column >= relation.key_len) {
            None => Ok(check),
            Some(column) => {
                let message = format!(
                    "`{}` is not part of the key, so a policy cannot read it",
                    relation.columns[column].name
                );
                Err(Fault::within(&self.check)(Fault::new(message, KEYS_HELP)))
            }
        }
    }
}
