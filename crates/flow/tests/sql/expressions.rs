//! What expressions give at their edges, and where SQLite is no guide.

use driftwood_flow::{Expr, Function, Value};

use crate::{compile, relation};

/// Checks each constant expression by making it the default of a column of type `ty`.
fn check(ty: &str, cases: &[(&str, &str)]) {
    for (expr, expected) in cases {
        let app = compile(&format!("CREATE TABLE t (k INT PRIMARY KEY, v {ty} DEFAULT ({expr}))"));
        assert_eq!(relation(&app, "t").columns[1].default.to_string(), *expected, "{expr}");
    }
}

#[test]
fn arithmetic_without_an_answer_is_null() {
    let least = "(-9223372036854775808)";
    check("BIGINT", &[("9223372036854775807 + 1", "NULL"), ("1 / 0", "NULL"), ("1 % 0", "NULL")]);
    check("BIGINT", &[(&format!("{least} % -1"), "0")]);
    for expr in ["- #", "ABS(#)", "# / -1", "# * 2", "# - 1"] {
        check("BIGINT", &[(&expr.replace('#', least), "NULL")]);
    }
    check(
        "REAL",
        &[("1e308 * 10", "NULL"), ("1.0 / 0", "NULL"), ("0.0 / 0", "NULL"), ("-0.0", "0")],
    );
}

#[test]
fn an_integer_becomes_a_real_only_where_it_meets_one() {
    check(
        "REAL",
        &[("7 / 2.0", "3.5"), ("7 / 2", "3"), ("CASE WHEN TRUE THEN 7 ELSE 0.5 END / 2", "3.5")],
    );
}

#[test]
fn a_cast_without_an_answer_is_null() {
    check(
        "BIGINT",
        &[("' 42 '::BIGINT", "42"), ("'4x'::INT", "NULL"), ("CAST(-2.9 AS INT)", "-2")],
    );
    check("BIGINT", &[("9223372036854775808.0::INT", "NULL"), ("TRUE::INT", "1")]);
    check("REAL", &[("'NaN'::REAL", "NULL"), ("'inf'::REAL", "NULL"), ("'1e2'::REAL", "100")]);
    check(
        "BOOLEAN",
        &[("'True'::BOOLEAN", "true"), ("'maybe'::BOOL", "NULL"), ("2::BOOL", "true")],
    );
    check("TEXT", &[("X'ff'::TEXT", "NULL"), ("X'6869'::TEXT", "'hi'"), ("1.5::TEXT", "'1.5'")]);
    check("BYTEA", &[("'é'::BYTEA || X'00'", "X'c3a900'")]);
}

#[test]
fn least_and_greatest_skip_nulls() {
    check(
        "BIGINT",
        &[("LEAST(3, NULL, 2)", "2"), ("GREATEST(NULL, -1)", "-1"), ("LEAST(NULL)", "NULL")],
    );
}

#[test]
fn case_changes_only_ascii_so_that_every_platform_agrees() {
    check("TEXT", &[("UPPER('straße')", "'STRAßE'"), ("LOWER('ÉA')", "'Éa'")]);
}

#[test]
fn like_minds_case_and_its_escape() {
    let cases = [
        ("'Ab' LIKE 'a%'", "false"),
        ("'é' LIKE '_'", "true"),
        ("'abcabd' LIKE '%ab_%d'", "true"),
        ("'50%' LIKE '50!%' ESCAPE '!'", "true"),
        ("'500' LIKE '50!%' ESCAPE '!'", "false"),
        ("'a' LIKE 'a!' ESCAPE '!'", "false"),
    ];
    check("BOOLEAN", &cases);
}

#[test]
fn stored_text_cannot_make_an_expression_explode() {
    let call = |function, a: &str, b: &str| {
        Expr::Call(function, vec![Expr::Column(0), Expr::Column(1)]).eval(&[a.into(), b.into()])
    };
    let (long, like) = ("a".repeat(600_000), Function::Like { escape: None });
    assert_eq!(call(Function::Concat, &long, &long), Value::Null);
    assert_eq!(call(like, &long, &long), Value::Null);
    assert_eq!(call(like, &long, &("%a".repeat(400) + "b")), Value::Bool(false));
}
