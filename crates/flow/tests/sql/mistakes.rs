//! Each mistake is pointed at, named, and followed by what to do.

use driftwood_flow::App;
use miette::{GraphicalReportHandler, GraphicalTheme};

use crate::PINECREST;

/// Each case is a statement, with `«»` around what is at fault; part of the message; part of the help.
fn check(prefix: &str, cases: &[(&str, &str, &str)]) {
    let mut wrong = Vec::new();
    for (statement, message, help) in cases {
        let marked = format!("{PINECREST}-- é\n{prefix}\n{statement};\n");
        let start = marked.find('«').expect("a mark");
        let span = start..marked.find('»').expect("a mark") - '«'.len_utf8();
        let line = marked[..start].matches('\n').count() + 1;
        let source = marked.replace(['«', '»'], "");
        let Err(error) = App::from_sql(&source) else { panic!("accepted: {statement}") };
        let is_placed = (error.line, &error.span) == (line, &span);
        if !is_placed || !error.message.contains(message) || !error.help.contains(help) {
            wrong.push(format!(
                "{statement}\n  «{}» {error}\n  {}",
                &source[error.span.clone()],
                error.help
            ));
        }
    }
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
}

fn check_views(cases: &[(&str, &str, &str)]) {
    check("CREATE VIEW v AS", cases);
}

#[test]
fn a_report_shows_the_line_and_the_advice() {
    let error = App::from_sql(&PINECREST.replace("k.active", "k.actve")).unwrap_err();
    let mut report = String::new();
    let handler = GraphicalReportHandler::new_themed(GraphicalTheme::unicode_nocolor());
    handler.render_report(&mut report, &error.in_file("app.sql")).unwrap();
    let expected = [
        "  × line 22: there is no column `actve`",
        "    ╭─[app.sql:22:9]",
        " 21 │ LEFT JOIN impressions i ON i.campaign = c.id",
        " 22 │ WHERE k.actve AND i.count < c.cap;",
        "    ·         ─────",
        " 23 │ ",
        "    ╰────",
        "  help: did you mean `active`?",
    ];
    assert_eq!(report.lines().filter(|line| !line.is_empty()).collect::<Vec<_>>(), expected);
}

#[test]
fn bad_syntax_is_pointed_at() {
    check(
        "",
        &[
            ("CREATE TABLE t (a INT PRIMARY KEY\n«b» INT)", "expected `,`, `)`", "comma"),
            ("CREATE SET t (a INT)\n«CREATE» SET u (a INT)", "expected `;`", "semicolon"),
            ("CREATE SET t (a «INT»", "the end of the statement", "parenthesis"),
            ("CREATE «INDEX» i ON ads (id)", "expected TABLE, SET", ""),
            (
                "«INSERT» INTO contracts VALUES (1, TRUE)",
                "expected CREATE or GRANT",
                "only declares",
            ),
            ("CREATE TABLE «IF» NOT EXISTS t (a INT)", "IF NOT EXISTS", "remove"),
        ],
    );
    check_views(&[
        ("SELECT id FROM ads WHERE «'»open", "unterminated string", "not closed"),
        ("SELECT id FROM ads WHERE id = «)»", "expected an expression, found )", "parenthesis"),
        ("SELECT (id «FROM» ads", "expected ), found FROM", "parenthesis"),
        ("SELECT id, «FROM» ads", "expected an expression, found FROM", "comma"),
        ("SELECT CASE WHEN id > 1 THEN 2 «AS» x FROM ads", "expected END", "keyword"),
        ("SELECT CAST(id«,» TEXT) FROM ads", "expected AS", "keyword"),
        (
            "SELECT * FROM (SELECT * FROM (SELECT id FROM ads\nWHERE id > «)» a) b",
            "an expression",
            "",
        ),
        ("SELECT * FROM (SELECT * FROM ads a «b») c", "expected `)`", "parenthesis"),
        ("SELECT * FROM (SELECT * FROM ads) a WHERE «)»", "an expression", ""),
        ("SELECT id FROM ads «WHERE»", "the end of the statement", ""),
    ]);
}

#[test]
fn a_wrong_name_gets_a_suggestion() {
    check_views(&[
        ("SELECT id FROM «campains»", "no table or view `campains`", "did you mean `campaigns`?"),
        ("SELECT «paylod» FROM ads", "no column `paylod`", "did you mean `payload`?"),
        ("SELECT «price» FROM ads", "no column `price`", "one of id, payload"),
        ("SELECT a.«active» FROM ads a, contracts k", "no column", "`k.active`"),
        ("SELECT «ads».id FROM ads a", "no table or alias `ads`", "a"),
        ("SELECT «\"new\"» FROM ads", "no column", "single quotes"),
        ("SELECT «id» FROM ads, contracts", "ambiguous", "`ads.id` or `contracts.id`"),
        ("SELECT 1 AS x FROM ads, «ads»", "twice", "alias"),
        ("SELECT * FROM ads JOIN contracts USING («payload»)", "no column", "id, active"),
        ("SELECT «*» FROM ads, contracts", "`id` is declared twice", "another name"),
        ("SELECT «id + 1» FROM ads", "no name", "AS"),
        ("SELECT «LENGHT(payload)» FROM ads", "no function", "`LENGTH`"),
        ("SELECT * FROM «public.ads»", "prefix", "no schemas"),
        ("SELECT * FROM «v»", "v → v", "recursive"),
        ("SELECT * FROM w;\nCREATE VIEW w AS SELECT * FROM ads, «v»", "v → w → v", "recursive"),
    ]);
    check(
        "",
        &[
            ("CREATE SET «Ads» (a INT)", "`ads` is declared twice", "another name"),
            ("CREATE SET «\"a/b\"» (a INT)", "not a plain name", "letters"),
            ("CREATE VIEW «v» (a) AS SELECT * FROM ads", "wrong number of names", "one for each"),
        ],
    );
}

#[test]
fn a_wrong_type_is_named() {
    check_views(&[
        ("SELECT id FROM ads WHERE id > 0 AND «id = 'x'»", "= mixes BIGINT with TEXT", "CAST"),
        ("SELECT id FROM ads WHERE «id»", "needs BOOLEAN, not BIGINT", "compare"),
        ("SELECT «payload + 1» AS x FROM ads", "+ needs BIGINT or DOUBLE PRECISION", "CAST"),
        ("SELECT «CASE WHEN TRUE THEN 1 ELSE 'a' END» AS x FROM ads", "CASE mixes", "CAST"),
        ("SELECT CAST(«payload» AS INT) FROM ads", "BYTEA cannot be cast to BIGINT", "TEXT"),
        ("SELECT CAST(«id» AS TIME) FROM ads", "no type `TIME`", "BIGINT"),
        ("SELECT «NULL AS x» FROM ads", "no type", "CAST(NULL AS"),
        ("SELECT «9223372036854775808» AS x FROM ads", "out of range", "64 bits"),
        ("SELECT «X'abc'» AS x FROM ads", "not bytes", "two hexadecimal digits"),
        ("SELECT «NULLIF(id)» FROM ads", "cannot take 1 argument", "docs/building/sql.md"),
        ("SELECT id FROM ads UNION SELECT «active» FROM contracts", "UNION mixes", "CAST"),
        (
            "SELECT id FROM ads INTERSECT SELECT «id, cap» FROM campaigns",
            "1 and 2 columns",
            "as many",
        ),
    ]);
}

#[test]
fn a_misused_aggregate_is_explained() {
    check_views(&[
        (
            "SELECT «cap», COUNT(*) FROM campaigns GROUP BY contract",
            "`campaigns.cap` may differ",
            "GROUP BY",
        ),
        ("SELECT COUNT(*) FROM campaigns HAVING «cap > 1»", "may differ", "GROUP BY"),
        ("SELECT id FROM ads WHERE «MAX(id)» > 1", "MAX cannot be in WHERE", "HAVING"),
        ("SELECT MAX(«SUM(id)») FROM ads", "another aggregate", "subquery"),
        ("SELECT COUNT(*) AS n FROM ads GROUP BY «n»", "cannot be in GROUP BY", "subquery"),
        ("SELECT id FROM ads GROUP BY «2»", "no column number 2", "1 to 1"),
        ("SELECT «SUM(id * 0.5)» FROM ads", "order of its terms", "whole units"),
        ("SELECT «AVG(id * 0.5)» FROM ads", "order of its terms", "whole units"),
        ("SELECT «POWER(id, 2)» FROM ads", "POWER", "multiply"),
        ("SELECT «MIN(id, 2)» FROM ads", "2 arguments", "LEAST"),
    ]);
}

#[test]
fn what_would_differ_between_replicas_is_refused() {
    check_views(&[
        ("SELECT id FROM ads WHERE id < «NOW»()", "its own answer", "write the time into a table"),
        ("SELECT «CURRENT_TIMESTAMP» FROM ads", "its own answer", "write the time into a table"),
        ("SELECT id FROM ads WHERE «random»() < 0.5", "its own answer", "store it"),
        ("SELECT id FROM ads\n«ORDER» BY id", "ORDER BY", "a view is a set"),
        ("SELECT id FROM ads LIMIT «id»", "must be a constant", "LIMIT 10"),
        ("SELECT DISTINCT id FROM ads ORDER BY «id + 1» LIMIT 1", "only selected", "select it"),
        ("SELECT id FROM ads ORDER BY «2» LIMIT 1", "no column number 2", "1 to 1"),
        ("SELECT id FROM ads «OFFSET» 5", "OFFSET", "one-off query"),
        ("SELECT id FROM ads «FETCH» FIRST 5 ROWS ONLY", "FETCH", "LIMIT"),
        ("SELECT «TOP» 5 id FROM ads", "TOP", "LIMIT"),
        ("SELECT «DISTINCT» ON (id) id FROM ads", "DISTINCT ON", "GROUP BY"),
    ]);
}

#[test]
fn other_outer_joins_are_told_the_rule() {
    check_views(&[
        ("SELECT 1 FROM ads «RIGHT» JOIN impressions ON campaign = id", "RIGHT JOIN", "swap"),
        ("SELECT 1 FROM ads «FULL» OUTER JOIN impressions ON campaign = id", "FULL JOIN", "UNION"),
        (
            "SELECT 1 FROM ads LEFT JOIN impressions ON «TRUE»",
            "key column `campaign`",
            "a subquery",
        ),
        (
            "SELECT 1 FROM ads LEFT JOIN impressions ON «campaign = id AND count < 5»",
            "only give",
            "WHERE",
        ),
        ("SELECT 1 FROM ads LEFT JOIN impressions ON «campaign = count»", "only give", "WHERE"),
        ("SELECT 1 FROM ads JOIN «contracts»", "no condition", "CROSS JOIN"),
        ("SELECT 1 FROM ads NATURAL JOIN «contracts»", "kind of join", "USING"),
        ("SELECT 1 FROM ads ANTI JOIN «contracts» USING (id)", "kind of join", "LEFT JOIN"),
    ]);
}

#[test]
fn nothing_unsupported_is_ignored() {
    check_views(&[
        ("SELECT id FROM ads\n«UNION» ALL\nSELECT id FROM contracts", "UNION ALL", "drop ALL"),
        ("SELECT id FROM ads «EXCEPT» ALL SELECT id FROM contracts", "EXCEPT ALL", "drop ALL"),
        (
            "SELECT id FROM ads WHERE id = 1 OR EXISTS («SELECT 1 FROM contracts»)",
            "EXISTS",
            "UNION",
        ),
        ("«WITH» a AS (SELECT * FROM ads) SELECT * FROM a", "WITH", "view of its own"),
        ("SELECT «SUM(id)» OVER () FROM ads", "window", "GROUP BY"),
        ("SELECT id FROM ads «WINDOW» w AS ()", "WINDOW", "GROUP BY"),
        ("SELECT id FROM ads «QUALIFY» TRUE", "QUALIFY", "GROUP BY"),
        ("SELECT «ABS(id) FILTER (WHERE id > 1)» FROM ads", "FILTER", "CASE"),
        ("SELECT «MAX(id ORDER BY id)» FROM ads", "form of call", "arguments"),
        ("SELECT id FROM ads WHERE id = («SELECT id FROM contracts»)", "subquery", "JOIN"),
        ("SELECT id FROM ads GROUP BY ROLLUP («id»)", "several ways", "a view for each"),
        ("SELECT id FROM ads «GROUP» BY ALL", "GROUP BY", "list the columns"),
        ("SELECT id «INTO» t FROM ads", "INTO", "remove"),
        ("SELECT id FROM ads «FOR» UPDATE", "FOR", "remove"),
        ("SELECT id FROM «ads» TABLESAMPLE (10)", "item in FROM", "alias"),
        ("SELECT a FROM «ads x (a, b)»", "item in FROM", "alias"),
        ("SELECT 1 FROM ads, LATERAL «(SELECT * FROM ads) x»", "item in FROM", "alias"),
        ("SELECT «id & 1» AS x FROM ads", "`&`", "the operators are"),
        ("SELECT «$1» AS x FROM ads", "kind of value", "constant"),
        ("«SELECT» 1 AS x", "no FROM", "add FROM"),
        ("VALUES «(1)»", "kind of query", "belong in a table"),
    ]);
}

#[test]
fn a_malformed_variable_is_pointed_at() {
    check(
        "CREATE",
        &[
            ("TABLE «t» (a INT)", "no primary key", "PRIMARY KEY"),
            ("TABLE t (a INT, «b» INT PRIMARY KEY)", "out of place", "first"),
            ("TABLE t (a INT PRIMARY KEY, «b» INT PRIMARY KEY)", "already", "PRIMARY KEY (a, b)"),
            ("TABLE t (name TEXT, PRIMARY KEY («nmae»))", "no column", "`name`"),
            ("TABLE t (a INT PRIMARY KEY, «a» INT)", "twice", "another name"),
            ("TABLE t («a» INT PRIMARY KEY NULL)", "cannot be null", "NOT NULL"),
            ("TABLE t («a» INT PRIMARY KEY DEFAULT 1)", "part of the key", "remove"),
            ("TABLE t (a INT PRIMARY KEY, «b» INT DEFAULT 'x')", "another type", "own type"),
            ("TABLE t (a INT PRIMARY KEY, b INT DEFAULT «random»())", "its own answer", "choose"),
            ("TABLE t (a INT PRIMARY KEY, «b» INT DEFAULT now())", "another type", "TIMESTAMPTZ"),
            ("TABLE t (a INT PRIMARY KEY, b INT NULL «NOT» NULL)", "twice", "keep one"),
            ("TABLE t (a INT PRIMARY KEY, b «COUNTR»)", "no type", "`COUNTER`"),
            ("TABLE t (a VARCHAR«(»9) PRIMARY KEY)", "length", "plain TEXT"),
            ("TABLE t (a INT PRIMARY KEY, b INT «UNIQUE»)", "UNIQUE", "cannot enforce"),
            ("TABLE t (a INT PRIMARY KEY, «CHECK» (a > 0))", "CHECK", "cannot enforce"),
            ("TABLE t (a INT PRIMARY KEY, «b» TEXT, n COUNTER)", "does not fit", "another table"),
            ("TABLE t (a INT PRIMARY KEY, n COUNTER«(»18, 6))", "decimals", "millionths"),
            ("TABLE t (a INT PRIMARY KEY, n «APPROX_DISTINCT»)", "no type", "GROW ONLY SET"),
            ("TABLE t (a INT PRIMARY KEY, n COUNTER, «m» COUNTER)", "does not fit", "one value"),
            ("TABLE t («a» INT, n COUNTER)", "does not fit", "PRIMARY KEY"),
            ("TABLE t («n» COUNTER DEFAULT 5)", "tally's value", "remove"),
            ("TABLE t (n COUNTER) «ON» CONFLICT KEEP ALL", "never conflict", "remove"),
            ("SET t (a INT, «n» COUNTER)", "does not fit", "plain columns"),
        ],
    );
}

#[test]
fn a_grant_never_gives_more_than_it_says() {
    check(
        "GRANT",
        &[
            ("SELECT ON «adds» TO r", "no table or view", "`ads`"),
            ("INSERT ON «ads» TO r", "is a view", "variables that it reads"),
            ("«UPDATE» ON campaigns TO r", "without INSERT", "grant INSERT"),
            ("SELECT «(»id) ON campaigns TO r", "on columns", "make a view"),
            ("SELECT ON ads TO «PUBLIC»", "PUBLIC", "name each role"),
            ("SELECT ON ads TO r WITH «GRANT» OPTION", "expected `(`", "max_amount"),
            ("INSERT ON campaigns TO r «WITH» (max_keys = 5)", "limit nothing", "tally"),
            ("INSERT ON impressions TO r WITH («max_key» = 5)", "no limit", "`max_keys`"),
            ("INSERT ON impressions TO r WITH (max_keys = «0»)", "above zero", "1000"),
            ("INSERT ON «impressions» TO phone", "other limits", "keep one"),
        ],
    );
}
