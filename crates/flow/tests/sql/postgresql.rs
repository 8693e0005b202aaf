//! SQL that was written for PostgreSQL. The expected values are those of version 15.

use driftwood_flow::App;

use crate::{compile, relation};

const TABLE: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT);";

fn selecting(expression: &str) -> App {
    compile(&format!("{TABLE} CREATE VIEW v (x) AS SELECT {expression} FROM t;"))
}

#[test]
fn a_form_that_means_something_else_there_is_refused_unless_the_cluster_has_it() {
    for (expression, help) in [
        (r"'\x0aff'::BYTEA", "X'0aff'"),
        (r"CAST(('\001') AS BLOB)", "X'0aff'"),
        ("'t'::BOOLEAN", "TRUE"),
        ("('yes'::TEXT)::BOOL", "TRUE"),
        ("CAST('Infinity' AS DOUBLE PRECISION)", "finite"),
        (r"name LIKE 'a\_b'", "ESCAPE"),
        (r"name NOT LIKE LOWER(t.name) || '\%' AND name LIKE 'a' ESCAPE '!'", "ESCAPE"),
        (r"name LIKE CASE WHEN id = 1 THEN '\_' END", "ESCAPE"),
        ("'a'\n'b'", "||"),
        ("'a\r\nb'", "line ends"),
    ] {
        let app = selecting(expression);
        let refusal = app.check_as_new(None).expect_err(expression);
        assert!(refusal.help.contains(help), "{expression}: {}", refusal.help);
        assert_eq!(app.check_as_new(Some(&app)), Ok(()));
        let more = format!("{} CREATE VIEW w (x) AS SELECT {expression} FROM t;", app.source());
        assert!(compile(&more).check_as_new(Some(&app)).is_err());
    }
}

#[test]
fn a_form_that_means_the_same_there_is_taken() {
    for expression in [
        r"name LIKE 'a\_' || name ESCAPE '\'",
        r"name LIKE 'a%' AND name <> '\'",
        r"CASE WHEN name LIKE 'a' THEN '\' END",
        "'abc'::BYTEA",
        "' TRUE '::BOOLEAN",
        "'t' AS bool",
    ] {
        assert_eq!(selecting(expression).check_as_new(None), Ok(()), "{expression}");
    }
}

#[test]
fn a_stored_file_keeps_its_meaning() {
    let app = compile(
        r"CREATE TABLE t (id INT PRIMARY KEY, a INT DEFAULT (LENGTH('\x0aff'::BYTEA)),
          b BOOL DEFAULT ('a_b' LIKE 'a\_b'), c BOOL DEFAULT ('t'::BOOLEAN))",
    );
    let defaults = relation(&app, "t").columns[1..].iter().map(|it| it.default.to_string());
    assert_eq!(Vec::from_iter(defaults), ["6", "false", "NULL"]);
}

#[test]
fn a_comment_that_hides_the_rest_of_a_file_is_named_as_the_cause() {
    let first = App::from_sql(&format!("-- A table.\r{TABLE}\r")).unwrap_err();
    let later = compile(&format!("{TABLE}\r-- More.\rCREATE SET s (k INT);\r")).check_as_new(None);
    for error in [first, later.unwrap_err()] {
        assert!(error.message.contains("end in CR"), "{error}");
    }
    assert_eq!(compile(&format!("-- A table.\r\n{TABLE}\r\n")).check_as_new(None), Ok(()));
}

#[test]
fn the_tables_of_a_dump_are_those_that_were_dumped() {
    let dump = compile(
        r"\restrict 0xLZKk1e
SET statement_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.items (
    id bigint NOT NULL,
    name character varying DEFAULT 'x'::character varying,
    stock smallint DEFAULT '-1'::integer NOT NULL,
    price double precision DEFAULT '-2.5'::numeric
);
ALTER TABLE public.items OWNER TO postgres;
COMMENT ON TABLE public.items IS 'For sale';
CREATE TABLE public.pairs (a bigint, b bigint, CONSTRAINT pairs_pkey PRIMARY KEY (a, b));
ALTER TABLE ONLY public.items
    ADD CONSTRAINT items_pkey PRIMARY KEY (id);
GRANT SELECT ON TABLE public.items TO phone;
\unrestrict 0xLZKk1e
",
    );
    let plain = compile(
        "CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT DEFAULT 'x',
           stock BIGINT NOT NULL DEFAULT -1, price REAL DEFAULT -2.5);
         CREATE TABLE pairs (a BIGINT, b BIGINT, PRIMARY KEY (a, b));
         GRANT SELECT ON items TO phone;",
    );
    assert_eq!((dump.digest(), dump.check_as_new(None)), (plain.digest(), Ok(())));
}

#[test]
fn the_rest_of_a_dump_is_refused_with_advice_that_fits() {
    for (statement, help) in [
        ("COPY public.t (id, name) FROM stdin;\n1\tAda\n\\.", "--schema-only"),
        ("COPY public.t (id, name) FROM stdin;\n1\tO'Hara\n\\.", "--schema-only"),
        ("CREATE SEQUENCE public.t_id_seq START WITH 1", "writer choose"),
        ("ALTER TABLE ONLY t ALTER COLUMN id SET DEFAULT nextval('s'::regclass)", "writer choose"),
        ("ALTER TABLE ONLY t ADD CONSTRAINT u UNIQUE (name)", "cannot enforce"),
        ("ALTER TABLE t ADD COLUMN more TEXT", "edit the CREATE TABLE"),
        ("CREATE INDEX i ON public.t USING btree (name)", "own indexes"),
        ("CREATE TABLE shop.u (id bigint)", "no schemas"),
        ("CREATE TABLE u (at timestamp without time zone)", "TIMESTAMPTZ"),
        ("CREATE TABLE u (n money)", "NUMERIC"),
        ("CREATE TABLE u (tags text[])", "no arrays"),
        ("CREATE VIEW v AS SELECT id FROM t WHERE (name ~~ 'a%'::text)", "LIKE"),
        ("CREATE VIEW v AS SELECT id FROM t WHERE (id = ANY (ARRAY[1, 2]))", "IN (…)"),
        ("SET standard_conforming_strings = off", "only declares"),
        ("SET lock_timeout = 0 GRANT SELECT ON t TO phone", "only declares"),
    ] {
        let error = App::from_sql(&format!("{TABLE}\n{statement};")).expect_err(statement);
        assert!(error.help.contains(help), "{statement}: {error}; {}", error.help);
    }
}
