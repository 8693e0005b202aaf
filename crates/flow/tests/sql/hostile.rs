//! No file overflows the stack, blows up, or panics.

use driftwood_flow::{App, SqlError};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::PINECREST;

/// Compiles on a stack as small as a phone's, and uses the result there too.
fn compile_on_small_stack(statements: &str) -> Result<u64, SqlError> {
    let source = format!("CREATE TABLE v0 (x BIGINT PRIMARY KEY); {statements}");
    let compile = move || App::from_sql(&source).map(|app| app.fingerprint());
    std::thread::Builder::new().stack_size(512 << 10).spawn(compile).unwrap().join().unwrap()
}

/// Views `v1` to `v{length}`, in each of which `$` stands for the one before.
fn chain(length: usize, query: &str) -> Vec<String> {
    let view = |n| format!("CREATE VIEW v{n} AS {};", query.replace('$', &format!("v{}", n - 1)));
    (1..=length).map(view).collect()
}

#[test]
fn deep_and_long_queries_are_refused() {
    // A query is: start, then `before` many times, middle, `after` as many times, end.
    let shapes = [
        ("SELECT ", "(", "x", ")", " FROM v0"),
        ("SELECT ", "NOT ", "TRUE", "", " AS x FROM v0"),
        ("SELECT ", "- ", "x", "", " AS x FROM v0"),
        ("SELECT ", "", "x", " + 1", " AS x FROM v0"),
        ("SELECT ", "", "x", "::INT", " FROM v0"),
        ("SELECT ", "", "x", " IS NULL", " AS x FROM v0"),
        ("SELECT ", "", "x", " + 1", " ILIKE 'a' FROM v0"),
        ("SELECT * FROM v0 ORDER BY ", "", "x", " + 1", ""),
        ("SELECT * FROM v0 LIMIT ", "", "x", " + 1", ""),
        ("SELECT ", "", "x > 0", " BETWEEN TRUE AND TRUE", " AS x FROM v0"),
        ("SELECT ", "CAST(", "", "", ""),
        ("SELECT ", "CASE ", "", "", ""),
        ("SELECT ", "POSITION(", "", "", ""),
        ("SELECT x::INT", "", "", "[]", " FROM v0"),
        ("SELECT * FROM ", "(", "v0", ")", ""),
        ("", "SELECT * FROM (", "SELECT * FROM v0", ")", ""),
        ("", "SELECT * FROM (", "SELECT +", "", ""),
        ("", "SELECT 1 UNION ", "SELECT 1", "", " FETCH FIRST 1 ROW ONLY"),
        ("", "SELECT * FROM v0 UNION ", "SELECT * FROM v0", "", ""),
        ("SELECT 1 AS x FROM v0", "", "", ", (SELECT * FROM v0)", ""),
    ];
    for (start, before, middle, after, end) in shapes {
        for times in [200, 1_000, 2_400, 3_300, 4_900, 9_900, 30_000] {
            let query = [start, &before.repeat(times), middle, &after.repeat(times), end].concat();
            let outcome = compile_on_small_stack(&format!("CREATE VIEW v AS {query}"));
            assert!(outcome.is_err(), "{times} of `{before}` and `{after}`");
        }
    }
}

#[test]
fn plans_that_double_at_each_step_are_refused() {
    let doubling = [
        "SELECT x FROM $ UNION SELECT x + 1 FROM $",
        "SELECT a.x FROM $ a JOIN $ b ON a.x < b.x",
        "SELECT COUNT(*) + COUNT(DISTINCT x) AS x FROM $",
    ];
    for query in doubling {
        let error = compile_on_small_stack(&chain(60, query).concat()).unwrap_err();
        assert!(error.message.contains("too large"), "{query}: {error}");
    }
    let widening = "SELECT *, * FROM (".repeat(20) + "SELECT * FROM v0" + &")".repeat(20);
    let error = compile_on_small_stack(&format!("CREATE VIEW v AS {widening}")).unwrap_err();
    assert!(error.message.contains("columns"), "{error}");
}

#[test]
fn an_expression_that_would_double_at_each_step_is_not_copied() {
    compile_on_small_stack(&chain(64, "SELECT x + x AS x FROM $").concat()).unwrap();
    let pushed = "SELECT x * x AS x FROM (SELECT * FROM $ UNION SELECT * FROM v0) WHERE x > 0";
    compile_on_small_stack(&chain(20, pushed).concat()).unwrap();
}

#[test]
fn claims_in_nested_unions_subqueries_and_alternatives_do_not_blow_up() {
    let nesting = [
        "SELECT x FROM $ UNION SELECT x FROM v0 WHERE x = auth.uid()",
        "SELECT a.x + b.x AS x FROM $ a, v0 b WHERE b.x = auth.uid() UNION SELECT x FROM v0",
        "SELECT x FROM v0 WHERE x IN (SELECT x + 1 FROM $ WHERE x = auth.uid())",
        "SELECT a.x FROM v0 a JOIN $ b ON a.x = b.x + 1 WHERE b.x = auth.uid() UNION SELECT x FROM v0",
        "SELECT a.x FROM $ a JOIN v0 b ON a.x = b.x + 1 WHERE b.x = auth.uid() UNION SELECT x FROM v0",
    ];
    for query in nesting {
        compile_on_small_stack(&chain(5, query).concat()).unwrap();
        let error = compile_on_small_stack(&chain(200, query).concat()).unwrap_err();
        assert!(error.message.contains("more than"), "{query}: {error}");
        let nested =
            (0..8).fold("v0".to_string(), |it, _| format!("({})", query.replace('$', &it)));
        compile_on_small_stack(&format!("CREATE VIEW v AS {nested}")).unwrap();
    }
    let test = "(x = auth.uid() OR x + 1 = auth.uid())";
    let view = |tests: String| {
        compile_on_small_stack(&format!("CREATE VIEW v AS SELECT x FROM v0 WHERE {tests}"))
    };
    view([test; 100].join(" AND ")).unwrap();
    assert!(view([test; 100].join(" OR ")).unwrap_err().message.contains("64 alternatives"));
}

#[test]
fn many_copies_of_a_large_view_are_refused() {
    let large = format!("CREATE VIEW v AS SELECT x FROM v0 WHERE x IN (0{});", ", 1".repeat(4_000));
    let error =
        compile_on_small_stack(&(large + &chain(900, "SELECT * FROM v").concat())).unwrap_err();
    assert!(error.message.contains("in all views"), "{error}");
}

#[test]
fn a_long_chain_of_views_may_be_written_backwards() {
    let backwards: String = chain(900, "SELECT * FROM $").into_iter().rev().collect();
    compile_on_small_stack(&backwards).unwrap();
}

#[test]
fn a_damaged_file_compiles_or_gives_an_error_inside_it() {
    let file = format!(
        "{PINECREST} CREATE SET s ( k TEXT ) ; CREATE VIEW v ( a , b ) AS SELECT contract , \
         COUNT ( DISTINCT cap ) FROM ( SELECT * FROM campaigns ) c LEFT JOIN s ON k = 'é' \
         GROUP BY 1 HAVING MIN ( k ) IN ( NULL ) UNION SELECT id , - 1.5 FROM ads JOIN contracts USING ( id )"
    );
    let words: Vec<_> = file.split(' ').filter(|word| !word.is_empty()).collect();
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let mut damaged = words.clone();
        for _ in 0..rng.random_range(1..=2) {
            let at = rng.random_range(0..damaged.len());
            let end = (at + rng.random_range(0..3)).min(damaged.len());
            let count = rng.random_range(0..3);
            damaged.splice(at..end, (0..count).map(|_| *words.choose(&mut rng).unwrap()));
        }
        let source = damaged.join(" ");
        if let Err(error) = App::from_sql(&source) {
            let marked = source.get(error.span.clone());
            assert!(marked.is_some_and(|text| !text.is_empty()), "{error}\n{source}");
        }
    }
}

#[test]
fn an_error_after_a_byte_order_mark_points_at_the_mistake() {
    let source = "\u{feff}CREATE TABLE t (k NONSENSE PRIMARY KEY);";
    let marked = |source: &'static str| &source[App::from_sql(source).unwrap_err().span];
    assert_eq!(marked(source), marked(&source[3..]));
}
