//! What `pg_dump --schema-only` writes around its tables.

use sqlparser::{
    ast::Ident,
    tokenizer::{Token, TokenWithSpan},
};

use super::{
    Fault, Outcome,
    statement::{Statement, is_word},
    variable::refuse_constraint,
};

pub(super) const DATA_HELP: &str = "this file only declares: dump with pg_dump --schema-only, and \
                                    bring the rows in as CSV, with `driftwood import`";
pub(super) const SEQUENCE_HELP: &str = "replicas that write apart cannot share a sequence: use a \
                                        plain BIGINT, and have the writer choose it";

/// Settings of a PostgreSQL session, which say nothing about the application.
const SETTINGS: &[&str] = &[
    "check_function_bodies",
    "client_encoding = 'UTF8'",
    "client_min_messages",
    "default_table_access_method",
    "default_tablespace",
    "default_with_oids",
    "idle_in_transaction_session_timeout",
    "lock_timeout",
    "row_security",
    "standard_conforming_strings = on",
    "statement_timeout",
    "transaction_timeout",
    "xmloption",
];

/// Drops the lines `\restrict KEY` and `\unrestrict KEY`, which are for `psql`.
pub(super) fn without_psql_lines(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_command = |pair: &&[TokenWithSpan]| {
        (&pair[0].token, pair[0].span.start.column) == (&Token::Backslash, 1)
            && ["restrict", "unrestrict"].iter().any(|word| is_word(&pair[1].token, word))
    };
    let lines =
        Vec::from_iter(tokens.windows(2).filter(is_command).map(|it| it[0].span.start.line));
    tokens.retain(|token| lines.binary_search(&token.span.start.line).is_err());
    tokens
}

/// Whether it is a setting, a comment or an owner. Whatever more it has is a misreading.
pub(super) fn declares_nothing(statement: &mut Statement) -> bool {
    let gives_owner = match &statement.tokens[..] {
        [first, .., owner, to, _] => [(first, "ALTER"), (owner, "OWNER"), (to, "TO")]
            .iter()
            .all(|(a, b)| is_word(&a.token, b)),
        _ => false,
    };
    // With its semicolon left out, it would take the next statement along.
    let is_alone = !statement
        .tokens
        .iter()
        .any(|it| is_word(&it.token, "CREATE") || is_word(&it.token, "GRANT"));
    let read = if !is_alone {
        return false;
    } else if gives_owner {
        read_owner(statement)
    } else if statement.eat("COMMENT ON") {
        read_object(statement).and_then(|()| statement.expect("IS")).map(|()| {
            statement.choose(&[("E", ()), ("U &", ())]);
            statement.skip();
        })
    } else if statement.eat("SELECT pg_catalog . set_config ( 'search_path'") {
        statement
            .expect(",")
            .and_then(|()| read_values(statement))
            .and_then(|()| statement.expect(")"))
    } else if SETTINGS.iter().any(|setting| statement.eat(&format!("SET {setting}"))) {
        if statement.eat("=") || statement.eat("TO") { read_values(statement) } else { Ok(()) }
    } else {
        return false;
    };
    if let Err(fault) = read.and_then(|()| statement.expect_end()) {
        let help = "a setting, a comment or an owner is ignored, so give it a statement of its own";
        statement.misreadings.note(fault.with_help(help));
    }
    true
}

fn read_owner(statement: &mut Statement) -> Outcome<()> {
    statement.expect("ALTER")?;
    read_object(statement)?;
    statement.expect("OWNER TO")?;
    statement.name().map(drop)
}

/// Such as `COLUMN public.a.b`, `POLICY p ON a` or `FUNCTION f(bigint)`.
fn read_object(statement: &mut Statement) -> Outcome<()> {
    statement.choose(&[("MATERIALIZED", ()), ("FOREIGN", ())]);
    statement.name()?;
    statement.eat("IF EXISTS");
    statement.eat("ONLY");
    statement.parse(|parser| parser.parse_object_name(false))?;
    if statement.eat("ON DOMAIN") || statement.eat("ON") {
        statement.parse(|parser| parser.parse_object_name(false))?;
    }
    let mut depth = usize::from(statement.eat("("));
    while depth > 0 && statement.next() != &Token::EOF {
        depth += usize::from(statement.next() == &Token::LParen);
        depth -= usize::from(statement.next() == &Token::RParen);
        statement.skip();
    }
    Ok(())
}

fn read_values(statement: &mut Statement) -> Outcome<()> {
    let value = |statement: &mut Statement| {
        statement.skip();
        Ok(())
    };
    statement.list(value).map(drop)
}

/// `ALTER TABLE … ADD PRIMARY KEY`, as written.
pub(super) struct AddedKey {
    pub table: Ident,
    pub columns: Vec<Ident>,
}

impl AddedKey {
    /// Reads what follows `ALTER TABLE`.
    pub fn parse(statement: &mut Statement) -> Outcome<Self> {
        statement.eat("ONLY");
        let table = statement.relation_name()?;
        let span = statement.span();
        if statement.eat("ENABLE ROW LEVEL SECURITY") || statement.eat("FORCE ROW LEVEL SECURITY") {
            let help = "remove it: a policy is always in force, and a role without one has all that it is granted";
            return Err(Fault::unsupported("switching row level security on", help).or_at(span));
        }
        if statement.eat("ADD") {
            statement.skip_constraint_name()?;
            refuse_constraint(statement)?;
            if statement.eat("PRIMARY KEY (") {
                return Ok(Self { table, columns: statement.closed_list(Statement::name)? });
            }
        }
        let is_serial =
            |it: &TokenWithSpan| is_word(&it.token, "nextval") || is_word(&it.token, "IDENTITY");
        let help = match statement.tokens.iter().any(is_serial) {
            true => SEQUENCE_HELP,
            false => "the file describes the whole application: edit the CREATE TABLE instead",
        };
        Err(Fault::new("ALTER TABLE can only add a primary key", help).or_at(statement.span()))
    }
}

/// What to do about a statement that starts with this phrase, and is none of ours.
pub(super) const ADVICE: &[(&str, &str)] = &[
    ("INDEX", "remove it: views keep their own indexes"),
    ("UNIQUE INDEX", "remove it: replicas that write apart cannot enforce it"),
    ("SEQUENCE", SEQUENCE_HELP),
    ("MATERIALIZED VIEW", "write CREATE VIEW: every view is kept up to date"),
    ("OR REPLACE", "remove OR REPLACE: the file describes the whole application, from nothing"),
    ("SCHEMA", "remove it: there are no schemas"),
    ("TYPE", "remove it, and use one of the types in docs/building/sql.md"),
    ("DOMAIN", "remove it, and use one of the types in docs/building/sql.md"),
    ("ROLE", "remove it: a role is whatever a GRANT and a token name"),
    ("EXTENSION", "remove it: there are no extensions"),
    ("FUNCTION", "remove it: only views compute"),
    ("TRIGGER", "remove it: only views compute"),
];

/// What to use in place of a type of PostgreSQL's.
pub(super) fn type_advice(name: &str) -> Option<&'static str> {
    Some(match &*name.to_ascii_uppercase() {
        "SERIAL" | "BIGSERIAL" | "SMALLSERIAL" => SEQUENCE_HELP,
        "MONEY" => "use NUMERIC, such as NUMERIC(12,2)",
        "TIMESTAMP" | "TIMESTAMPTZ" => {
            "write plain TIMESTAMPTZ, which keeps microseconds, and reads a time with no offset as UTC"
        }
        "TIME" | "INTERVAL" => "keep it as a BIGINT, such as milliseconds",
        "JSON" | "JSONB" | "CHAR" | "CHARACTER" | "XML" | "INET" => "keep it as TEXT",
        "APPROX_DISTINCT" | "HLL" => {
            "count the keys of a GROW ONLY SET, or of a sample: see docs/building/recipes.md"
        }
        "BOUNDED_COUNTER" => {
            "there is no hard bound: devices that are offline can pass any cap together, so leave a margin"
        }
        "ATTACHMENT" => {
            "keep a small file as BYTEA, and a large one elsewhere, with its URL as TEXT"
        }
        _ => return None,
    })
}
