//! An application as one SQL file. `docs/building/sql.md` describes the language.
//!
//! `sqlparser` reads queries and expressions; the statements are read here, word by
//! word. Invariant: whatever is not understood is an error, never ignored. No file can overflow the
//! stack or take exponential time: its length, its nesting and its plans are all bounded.

mod absence;
mod auth;
mod builtin;
mod call;
mod clauses;
mod coercion;
mod dump;
mod error;
mod expression;
mod from;
mod grant;
mod known_part;
mod misread;
mod new_file;
mod one_off;
mod options;
mod order;
mod policy;
mod query;
mod scope;
mod statement;
mod variable;
mod view;

use sqlparser::ast::Ident;

pub use self::error::{SqlError, closest};
pub(crate) use self::order::Window;
use self::{
    dump::AddedKey,
    error::Fault,
    grant::Grant,
    misread::Misreadings,
    policy::Policy,
    statement::{Statement, name_of},
    variable::Variable,
    view::View,
};
use crate::{App, Draft, TooLarge};

const FILE: TooLarge = TooLarge { what: "bytes in the file", limit: 1 << 20 };

/// Enough for the deepest syntax tree that one statement can hold, whatever the caller's stack.
const STACK_BYTES: usize = 32 << 20;

impl App {
    /// Compiles an application's SQL file.
    ///
    /// ```
    /// # use driftwood_flow::App;
    /// let app = App::from_sql(
    ///     "CREATE TABLE songs (id BIGINT PRIMARY KEY, title TEXT NOT NULL);
    ///      CREATE TABLE plays (song BIGINT PRIMARY KEY, count COUNTER);
    ///      CREATE VIEW hits AS
    ///      SELECT id, title FROM songs LEFT JOIN plays ON song = id WHERE count >= 1000;
    ///      GRANT SELECT ON hits TO listener;",
    /// )?;
    /// assert!(app.may_read("listener", app.find("hits").unwrap()));
    /// # Ok::<(), driftwood_flow::SqlError>(())
    /// ```
    pub fn from_sql(source: &str) -> Result<Self, SqlError> {
        // A byte order mark becomes as many spaces, so that an error's span fits the caller's text.
        let blanked = source.strip_prefix('\u{feff}').map(|rest| format!("   {rest}"));
        let source = blanked.as_deref().unwrap_or(source);
        stacker::grow(STACK_BYTES, || compile(source, &Misreadings::default())).map_err(|fault| {
            // A comment that hides the rest of the file is the cause of whatever then seems missing.
            let tokens =
                FILE.check(source.len()).ok().and_then(|()| statement::tokenize(source).ok());
            let cause = tokens.and_then(|it| it.iter().find_map(misread::endless_comment));
            cause.unwrap_or(fault).in_source(source)
        })
    }
}

type Outcome<T> = Result<T, Fault>;

enum Declaration {
    Variable(Variable),
    View(View),
}

fn compile(source: &str, misreadings: &Misreadings) -> Outcome<App> {
    FILE.check(source.len())?;
    let (mut declarations, mut grants, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    let mut exporters = Vec::new();
    let mut policies = Vec::new();
    for tokens in statement::split(source)? {
        let mut statement = Statement::new(tokens)?;
        statement.misreadings = misreadings.clone();
        if dump::declares_nothing(&mut statement) {
            continue;
        }
        if statement.eat("GRANT EXPORT") {
            exporters.extend(grant::parse_exporters(&mut statement)?);
        } else if statement.eat("GRANT") {
            grants.push(Grant::parse(&mut statement)?);
        } else if statement.eat("CREATE POLICY") {
            policies.push(Policy::parse(&mut statement)?);
        } else if statement.eat("ALTER TABLE") {
            keys.push(AddedKey::parse(&mut statement)?);
        } else {
            let declaration = Declaration::parse(&mut statement)?;
            TooLarge::RELATIONS
                .check(declarations.len() + 1)
                .map_err(Fault::at(declaration.name()))?;
            declarations.push(declaration);
        }
        statement.expect_end()?;
    }
    if declarations.is_empty() {
        return Err(Fault::new("the file declares nothing", "start with a CREATE TABLE"));
    }
    keys.into_iter().try_for_each(|key| add_key(key, &mut declarations))?;
    let mut draft = declare_in_order(&declarations)?;
    grants.iter().try_for_each(|grant| grant.apply(&mut draft))?;
    exporters.iter().for_each(|role| draft.grant_export(&name_of(role)));
    let mut app = draft.finish();
    policies.iter().try_for_each(|policy| policy.apply(&mut app))?;
    policies.iter().try_for_each(|policy| policy.check_among_all(&mut app))?;
    app.source = source.into();
    Ok(app)
}

fn add_key(AddedKey { table, columns }: AddedKey, declarations: &mut [Declaration]) -> Outcome<()> {
    let name = name_of(&table);
    match declarations.iter_mut().find(|it| name_of(it.name()) == name) {
        Some(Declaration::Variable(variable)) => variable.set_key(columns),
        _ => {
            let fault = Fault::new(format!("there is no table `{name}`"), "add its CREATE TABLE");
            Err(fault.or_at(table.span))
        }
    }
}

/// An error that points at the declaration of `relation` in `source`, or at one of its columns.
pub(crate) fn locate(
    source: &str,
    relation: &str,
    column: Option<&str>,
    message: String,
    help: &str,
) -> SqlError {
    let find = || {
        let statements = statement::split(source).ok()?.into_iter();
        let mut declarations =
            statements.filter_map(|it| Declaration::parse(&mut Statement::new(it).ok()?).ok());
        let declaration = declarations.find(|it| name_of(it.name()) == relation)?;
        let field = match (&declaration, column) {
            (Declaration::Variable(variable), Some(column)) => variable.field(column),
            _ => None,
        };
        Some(field.unwrap_or(declaration.name()).span)
    };
    let fault = Fault::new(message, help);
    match stacker::grow(STACK_BYTES, find) {
        Some(span) => fault.or_at(span).in_source(source),
        None => fault.in_source(source),
    }
}

/// Declares each relation in the order of the file, but after all that it reads.
fn declare_in_order(declarations: &[Declaration]) -> Outcome<Draft> {
    let names: Vec<_> = declarations.iter().map(|each| name_of(each.name())).collect();
    let mut draft = App::draft();
    let mut is_declared = vec![false; names.len()];
    for first in 0..names.len() {
        let mut waiting = vec![first];
        while let Some(&next) = waiting.last().filter(|_| !is_declared[first]) {
            let Err(fault) = declarations[next].declare(&mut draft, &names) else {
                is_declared[next] = true;
                waiting.pop();
                continue;
            };
            let Some(needed) = fault.awaited else { return Err(fault) };
            if let Some(start) = waiting.iter().position(|each| *each == needed) {
                let cycle: Vec<_> = waiting[start..].iter().map(|each| &*names[*each]).collect();
                let message = format!("a view reads itself: {} → {}", cycle.join(" → "), cycle[0]);
                let help = "views cannot be recursive: make one of these read a table instead";
                return Err(Fault::new(message, help).or_at(fault.span));
            }
            waiting.push(needed);
        }
    }
    Ok(draft)
}

impl Declaration {
    fn parse(statement: &mut Statement) -> Outcome<Self> {
        if statement.eat("CREATE VIEW") {
            return View::parse(statement).map(Self::View);
        }
        if let Some(variable) = Variable::parse(statement)? {
            return Ok(Self::Variable(variable));
        }
        if statement.eat("CREATE") {
            let fault = statement.expected("TABLE, SET, GROW ONLY SET or VIEW");
            let help = statement.choose(dump::ADVICE);
            return Err(fault
                .with_help(help.unwrap_or("docs/building/sql.md lists what a file may declare")));
        }
        let fault = statement.expected("CREATE or GRANT");
        let data = "this file only declares: data is written by devices, or through an edge's API";
        let help = statement.choose(&[
            ("COPY", dump::DATA_HELP),
            ("INSERT", data),
            ("UPDATE", data),
            ("DELETE", data),
            ("SELECT", "a query needs a name: start it with CREATE VIEW name AS"),
            ("REVOKE", "remove it: a role has no right that is not granted"),
            ("ALTER SEQUENCE", dump::SEQUENCE_HELP),
        ]);
        let other =
            "this file only declares the application, from nothing; docs/building/sql.md says how";
        Err(fault.with_help(help.unwrap_or(other)))
    }

    fn name(&self) -> &Ident {
        match self {
            Self::Variable(variable) => &variable.name,
            Self::View(view) => &view.name,
        }
    }

    fn declare(&self, draft: &mut Draft, names: &[String]) -> Outcome<()> {
        let declared = match self {
            Self::Variable(variable) => variable.declare(draft),
            Self::View(view) => view.declare(draft, names),
        };
        declared.map_err(Fault::at(self.name()))
    }
}
