//! `CREATE POLICY`: which keys a role may write, and of a device table, which it is sent.

use sqlparser::{
    ast::{self, Ident},
    parser::Parser,
    tokenizer::{Span, TokenWithSpan},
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
    /// For writes, and for reads.
    checks: [Option<ast::Expr>; 2],
    /// Why it suits only a device table, and where that shows.
    beyond_inserts: Option<(&'static str, Span)>,
    misreadings: Misreadings,
}

impl Policy {
    /// Reads what follows `CREATE POLICY`.
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        let name = statement.name()?;
        statement.expect("ON")?;
        let relation = statement.relation_name()?;
        let is_restrictive = !statement.eat("AS PERMISSIVE") && statement.eat("AS RESTRICTIVE");
        let span = statement.span();
        let commands =
            [("FOR INSERT", [true, false]), ("FOR SELECT", [false, true]), ("FOR ALL", [true; 2])];
        let [writes, reads] = statement.choose(&commands).unwrap_or([true; 2]);
        let beyond_inserts = reads.then_some(("a policy that is not FOR INSERT", span));
        if is_word(statement.next(), "FOR") {
            return Err(
                Fault::unsupported("a policy that is not FOR INSERT", READS_HELP).or_at(span)
            );
        }
        let mut roles = if statement.eat("TO") { statement.list(Statement::name)? } else { vec![] };
        if roles.iter().any(|role| name_of(role) == "public") {
            roles.clear();
        }
        if !reads && is_word(statement.next(), "USING") {
            return Err(Fault::unsupported("USING in a policy", READS_HELP).or_at(statement.span()));
        }
        let has_using = reads && !(writes && is_word(statement.next(), "WITH"));
        let using = has_using.then(|| condition_after("USING", statement)).transpose()?;
        let has_check = writes && (!has_using || is_word(statement.next(), "WITH"));
        let check = has_check.then(|| condition_after("WITH CHECK", statement)).transpose()?;
        let checks = [check.or(using.clone()).filter(|_| writes), using];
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
            checks,
            beyond_inserts,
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
        let has_feed = app.feed_of(relation) != relation;
        if let Some((what, span)) = self.beyond_inserts.filter(|_| !has_feed) {
            return Err(Fault::unsupported(what, READS_HELP).or_at(span));
        }
        if app.policies.iter().any(|it| it.relation == relation && it.name == name) {
            let message = format!("`{table}` already has a policy `{name}`");
            return Err(Fault::new(message, "give this one another name").or_at(self.name.span));
        }
        let checks = [false, true].into_iter().zip(&self.checks);
        let checks = Vec::from_iter(checks.filter_map(|(reads, it)| Some((reads, it.as_ref()?))));
        let has_right = |role: &str, is_for_reads| match is_for_reads {
            true => app.may_read(role, app.feed_of(relation)),
            false => app.may_write(role, relation).is_some(),
        };
        let is_idle = |role: &&Ident| !checks.iter().any(|it| has_right(&name_of(role), it.0));
        if let Some(ident) = self.roles.iter().find(is_idle) {
            let role = name_of(ident);
            let (verb, right) = if checks[0].0 { ("read", "SELECT") } else { ("write", "INSERT") };
            let message =
                format!("`{role}` may not {verb} `{table}`, so this would confine nothing");
            let help = format!("check the role's name, or add GRANT {right} ON {table} TO {role}");
            return Err(Fault::new(message, help).or_at(ident.span));
        }
        let is_named =
            |role: &str| self.roles.is_empty() || self.roles.iter().any(|it| name_of(it) == role);
        let (is_restrictive, mut compiled) = (self.is_restrictive, Vec::new());
        for (is_for_reads, check) in checks {
            let check = self.bind(check, app, relation)?;
            let roles = app.roles().into_iter();
            let roles = roles.filter(|role| is_named(role) && has_right(role, is_for_reads));
            compiled.extend(roles.map(|role| Compiled {
                name: name.clone(),
                role: role.into(),
                relation,
                is_restrictive,
                check: check.clone(),
                is_for_reads,
            }));
        }
        POLICIES.check(app.policies.len() + compiled.len()).map_err(Fault::at(&self.name))?;
        app.policies.extend(compiled);
        Ok(())
    }

    /// Has it confine reads, once all policies are applied. Refuses a restrictive one that stands alone,
    /// under which PostgreSQL would allow nothing at all.
    pub fn check_among_all(&self, app: &mut App) -> Outcome<()> {
        let (relation, name) = (find(app, &self.relation)?, name_of(&self.name));
        let first = app.policies.iter().find(|it| it.relation == relation && it.is_for_reads);
        if first.is_some_and(|it| it.name == name) {
            app.plan_feed(relation).map_err(Fault::at(&self.name))?;
        }
        let on_relation = || app.policies.iter().filter(|it| it.relation == relation);
        let is_alone = |own: &&Compiled| {
            on_relation().all(|it| {
                (&it.role, it.is_for_reads) != (&own.role, own.is_for_reads) || it.is_restrictive
            })
        };
        on_relation().filter(|it| it.name == name).find(is_alone).map_or(Ok(()), |own| {
            let message = format!(
                "`{}` has only restrictive policies here, so it could {} nothing",
                own.role,
                if own.is_for_reads { "read" } else { "write" }
            );
            Err(Fault::new(message, "remove AS RESTRICTIVE from one of them").or_at(self.name.span))
        })
    }

    fn bind(&self, written: &ast::Expr, app: &App, id: RelationId) -> Outcome<Expr> {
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
        let check = Expressions::new(&scope, "a policy", &self.misreadings).condition(written)?;
        if check.reads_today() {
            let message =
                "a policy cannot read CURRENT_DATE, since a write may be judged days later";
            return Err(Fault::within(written)(Fault::new(message, KEYS_HELP)));
        }
        match check.columns().into_iter().find(|&column| column >= relation.key_len) {
            None => Ok(check),
            Some(column) => {
                let message = format!(
                    "`{}` is not part of the key, so a policy cannot read it",
                    relation.columns[column].name
                );
                Err(Fault::within(written)(Fault::new(message, KEYS_HELP)))
            }
        }
    }
}

fn condition_after(phrase: &str, statement: &mut Statement) -> Outcome<ast::Expr> {
    statement.expect(phrase)?;
    statement.expect("(")?;
    let condition = statement.parse(Parser::parse_expr)?;
    statement.expect(")").map(|()| condition)
}
