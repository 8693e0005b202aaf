//! What a holder is sent beyond its view, and what only a new file is refused for.

use std::sync::Arc;

use driftwood_flow::{App, Author, Edit, Edition, Key, Replica, Row};
use driftwood_lattice::Level;

use crate::compile;

const SCHEMA: &str = "
    CREATE TABLE ads (id BIGINT PRIMARY KEY, owner BIGINT NOT NULL);
    CREATE TABLE shown (id BIGINT PRIMARY KEY, n COUNTER);
    CREATE TABLE clicked (id BIGINT PRIMARY KEY, m COUNTER);
    CREATE SET approved (ad BIGINT);";

const TWO_LOOKUPS: &str = "SELECT a.id, n, m FROM ads a
    LEFT JOIN shown s ON s.id = a.id LEFT JOIN clicked c ON c.id = a.id";

fn app(query: &str, grant: &str) -> App {
    compile(&format!("{SCHEMA} CREATE VIEW v AS {query}; GRANT SELECT ON v TO phone {grant};"))
}

#[test]
fn a_grant_that_sends_unmatched_rows_must_say_so_unless_it_sent_them_before() {
    for query in [
        "SELECT id FROM ads JOIN approved ON ad = id",
        "SELECT id FROM ads INTERSECT SELECT ad FROM approved",
        "SELECT id FROM ads JOIN (SELECT MAX(owner) AS top FROM ads) ON owner = top",
        "SELECT ad, n FROM approved LEFT JOIN shown ON id = ad",
        "SELECT a.id, m FROM ads a LEFT JOIN shown s ON s.id = a.id LEFT JOIN clicked c ON c.id = n",
    ] {
        let (silent, meant) = (app(query, ""), app(query, "WITH UNMATCHED ROWS"));
        let refusal = silent.check_as_new(None).expect_err(query);
        assert!(refusal.help.contains("WITH UNMATCHED ROWS"), "{refusal}");
        assert!(silent.check_as_new(Some(&app("SELECT id FROM ads", ""))).is_err());
        assert_eq!(silent.check_as_new(Some(&silent)), Ok(()));
        assert_eq!((meant.check_as_new(None), meant.digest()), (Ok(()), silent.digest()));
        let may_read = app(query, "; GRANT SELECT ON ads, shown, clicked, approved TO phone");
        assert_eq!(may_read.check_as_new(None), Ok(()));
    }
}

#[test]
fn a_holder_is_sent_only_the_keys_of_a_tally_that_its_view_can_read() {
    for (query, sent) in [
        (TWO_LOOKUPS, &[1, 1][..]),
        (
            "SELECT owner, k, n FROM (SELECT owner, COUNT(*) AS k FROM ads GROUP BY 1) LEFT JOIN shown ON id = owner",
            &[2],
        ),
        ("SELECT id FROM shown WHERE id > 2 AND n > 100", &[3]),
        ("SELECT id FROM shown WHERE id > 2 UNION SELECT n FROM shown WHERE id = 1", &[1, 3]),
        ("SELECT id FROM shown WHERE id > 2 UNION SELECT n FROM shown", &[1, 2, 3]),
    ] {
        let app = Arc::new(app(query, ""));
        assert_eq!(app.check_as_new(None), Ok(()), "{query}");
        let [ads, shown, clicked, view] =
            ["ads", "shown", "clicked", "v"].map(|it| app.find(it).unwrap());
        let mut replica = Replica::inputs_only(app);
        let insert = Edit::Insert { table: ads, row: Row::new([1.into(), 2.into()]) };
        replica.merge(&replica.prepare(&mut Author::new(1), &[insert]).unwrap());
        replica.publish(view);
        for (tally, key) in
            [shown, clicked].into_iter().flat_map(|it| (1..=3).map(move |key| (it, key)))
        {
            replica.raise(tally, &Key::from(key), Level { up: 5, down: 0 });
        }
        for state in [replica.step().deltas.remove(0).1, replica.publish(view)] {
            let keys = Vec::from_iter(state.bounds().keys().filter_map(|(_, key)| key[0].as_int()));
            assert_eq!(keys, sent, "{query}");
        }
    }
}

#[test]
fn a_view_that_is_sent_otherwise_in_the_same_edition_is_published_afresh() {
    let (looked_up, high) = (TWO_LOOKUPS, "SELECT id FROM shown WHERE n > 9");
    let own =
        |claim| format!("{high} UNION SELECT id FROM shown WHERE id = auth.jwt()->>'{claim}'");
    for (old, new) in [
        (looked_up, format!("{looked_up} UNION SELECT id, m, m FROM clicked")),
        (high, own("ad")),
        (&own("ad"), own("other")),
    ] {
        let apps = [app(old, ""), app(&new, "")];
        let view = apps[0].find("v").unwrap();
        assert_eq!(apps[0].edition(view), apps[1].edition(view), "{new}");
        for (from, to) in [(0, 1), (1, 0), (1, 1)] {
            assert_eq!(apps[to].sends_alike(&apps[from], view), from == to, "{new}");
        }
    }
}

#[test]
fn a_tally_that_was_only_looked_up_was_not_given_away() {
    let joined =
        format!("SELECT t.id, k.m FROM ({TWO_LOOKUPS}) t LEFT JOIN clicked k ON k.id = t.n + t.m");
    let (old, new) = (app(TWO_LOOKUPS, ""), app(&joined, ""));
    assert!(old.has_edition(new.edition(new.find("v").unwrap())));
    assert!(new.check_as_new(Some(&old)).is_err(), "it needs WITH UNMATCHED ROWS");
}

/// Folders hold these hashes. The numbers are from when such tallies were sent whole.
#[test]
fn a_view_that_is_sent_less_keeps_its_version_and_knows_its_earlier_edition() {
    for (query, fingerprint, form) in [
        (TWO_LOOKUPS, 0x8e730de3286cd576, 0x1674108c),
        ("SELECT ad FROM approved WHERE ad > 2", 0x20e1d53d40aed486, 0x3d2fb4db),
    ] {
        let app = app(query, "");
        let now = app.edition(app.find("v").unwrap());
        assert_eq!(app.fingerprint(), fingerprint);
        assert!(now.form != form && app.as_once_planned(Edition { form, ..now }).is_some());
    }
}

#[test]
fn what_was_misread_is_refused_in_a_new_file_and_still_compiles() {
    for (expression, named) in
        [("id * 1_000", "`1_000`"), ("2e", "`2e`"), ("id ISNULL", "`ISNULL`"), ("0x10", "`0x10`")]
    {
        let app = compile(&format!("{SCHEMA} CREATE VIEW v (x) AS SELECT {expression} FROM ads;"));
        assert!(app.check_as_new(None).expect_err(expression).message.contains(named));
    }
    let sound = app("SELECT 1e3 a, X'10' b, 2 \"isnull\", (3)c FROM ads", "");
    assert_eq!(sound.check_as_new(None), Ok(()));
}

#[test]
fn text_after_a_claim_is_refused_where_it_would_join_the_claims_name() {
    let reading = |claim| app(&format!("SELECT id FROM ads WHERE owner::TEXT = {claim}"), "");
    for claim in
        ["->>'a' || 'b'", "->>('a') || 'b'", "->>'a'::text || 'b'", "->'a'->>lower('B') || 'c'"]
    {
        let app = reading(format!("auth.jwt(){claim}"));
        assert!(app.check_as_new(None).expect_err(claim).message.contains("claim's name"));
        assert_eq!(app.check_as_new(Some(&app)), Ok(()));
    }
    for claim in
        ["(auth.jwt()->>'a') || 'b'", "(auth.jwt() ->> 'a'::text)", "auth.jwt()->>('a' || 'b')"]
    {
        assert_eq!(reading(claim.into()).check_as_new(None), Ok(()), "{claim}");
    }
}

#[test]
fn a_misread_form_is_refused_however_it_is_spelled_and_wherever_it_stands() {
    let file = |rest: &str| {
        let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT, day DATE, at TIMESTAMPTZ);
                     CREATE SET s (flag BOOLEAN); GRANT SELECT, INSERT ON s TO phone;";
        App::from_sql(&format!("{table} {rest};")).expect(rest)
    };
    let view = |value: &str| format!("CREATE VIEW v AS SELECT id, {value} AS x FROM t");
    let misread = [
        view("BOOLEAN 't'"),
        view("CAST(LOWER('T') AS BOOLEAN)"),
        view(r"BYTEA '\x0aff'"),
        view(r"name LIKE TEXT 'a\_b'"),
        view("'a' = ANY(string_to_array('abc', name))"),
        view("COALESCE(day + INTERVAL '1 day', NULL)::TEXT"),
        view("NULLIF(day, at)"),
        view("COALESCE(name, 'f')::BOOLEAN"),
        view("CASE WHEN id > 0 THEN 't' ELSE name END::BOOLEAN"),
        "CREATE TABLE u (id BIGINT PRIMARY KEY, on_air BOOLEAN DEFAULT BOOLEAN 't')".into(),
        "CREATE POLICY p ON s FOR INSERT WITH CHECK (flag = BOOLEAN 't')".into(),
        "ALTER TABLE t ADD COLUMN paused BOOLEAN, OWNER TO ads".into(),
        "COMMENT ON TABLE t IS 'a' ALTER TABLE t DROP COLUMN name".into(),
        "SET lock_timeout = 0 DROP TABLE t".into(),
    ];
    for rest in misread {
        let app = file(&rest);
        assert!(app.check_as_new(None).is_err(), "{rest}");
        assert_eq!(app.check_as_new(Some(&app)), Ok(()), "{rest}");
    }
    let sound = [
        view("BOOLEAN 'true'"),
        view("(day::TIMESTAMPTZ + INTERVAL '1 day')::TEXT"),
        view("(day + INTERVAL '1 day')::DATE::TEXT"),
        view("NULLIF(at, day)"),
        view("NULLIF(name, '')::BIGINT"),
        view("COALESCE(at, day + INTERVAL '1 day')::TEXT"),
        "ALTER FUNCTION f(a numeric(5,2)) OWNER TO a".into(),
        "COMMENT ON CONSTRAINT a ON DOMAIN d IS U&'a'".into(),
        "ALTER TABLE ONLY public.t OWNER TO ads; ALTER SCHEMA public OWNER TO \"An Owner\"".into(),
        "COMMENT ON COLUMN public.t.name IS NULL; COMMENT ON CONSTRAINT t_pkey ON t IS 'a'".into(),
        "SET lock_timeout TO '1s'; SELECT pg_catalog.set_config('search_path', '', false)".into(),
    ];
    for rest in sound {
        assert_eq!(file(&rest).check_as_new(None), Ok(()), "{rest}");
    }
}

#[test]
fn a_role_of_devices_writes_a_set_only_if_it_reads_some_of_it() {
    let file = |rest: &str| {
        let start = "CREATE TABLE t (id BIGINT PRIMARY KEY); CREATE SET s (id BIGINT);
                     CREATE GROW ONLY SET g (id BIGINT); CREATE VIEW v AS SELECT id FROM s WHERE id > 0;";
        App::from_sql(&format!("{start} {rest}")).expect(rest)
    };
    let blind =
        file("GRANT INSERT ON s TO phone; GRANT SELECT ON t TO phone; GRANT SELECT ON s TO ops;");
    let reading = file("GRANT SELECT, INSERT ON s TO phone;");
    for old in [None, Some(&file("")), Some(&reading)] {
        assert!(blind.check_as_new(old).unwrap_err().message.contains("`s` but not read it"));
    }
    assert_eq!(blind.check_as_new(Some(&blind)), Ok(()));
    for sound in [
        reading,
        file("GRANT INSERT ON s TO phone; GRANT SELECT ON v TO phone;"),
        file("GRANT INSERT ON g TO phone;"),
        file("GRANT INSERT ON s, t TO server;"),
    ] {
        assert_eq!(sound.check_as_new(None), Ok(()), "{}", sound.source());
    }
}
