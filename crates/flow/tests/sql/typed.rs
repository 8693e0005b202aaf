//! The typed API builds what SQL builds.

use driftwood_flow::{
    App, AppError, Author, Limits, Merge, Replica, Value,
    typed::{Counter, Maximum, Record, Set, Summary, Table, TableOptions, Tally, Term},
};

use crate::{PINECREST, compile};

#[test]
fn pinecrest_is_the_same_in_rust_and_in_sql() -> Result<(), AppError> {
    let mut app = App::builder();
    let contracts: Table<i64, bool> = app.table("contracts", ["id", "active"])?;
    let campaigns: Table<i64, (i64, i64, Vec<u8>)> =
        app.table("campaigns", ["id", "contract", "cap", "payload"])?;
    let impressions: Tally<i64, Counter> = app.tally("impressions", ["campaign", "count"])?;

    let active = contracts.rows().filter(|(_, active)| active).map(|(id, _)| id);
    let ads = campaigns
        .rows()
        .join(active, |(_, (contract, ..)), active| contract.eq(active))
        .map(|((id, (_, cap, payload)), _)| (id, cap, payload))
        .lookup(&impressions, |(id, ..)| id)
        .filter(|((_, cap, _), count)| count.lt(cap))
        .map(|((id, _, payload), _)| (id, payload));
    let ads = app.view("ads", ["id", "payload"], ads)?;

    app.grant_read("phone", &ads)?;
    app.grant_write("phone", &impressions, Limits { amount: 10_000_000, keys: 20_000 })?;
    app.grant_read("operator", &ads)?;
    app.grant_read("operator", &contracts)?;
    app.grant_read("operator", &campaigns)?;
    app.grant_read("operator", &impressions)?;
    app.grant_write("operator", &contracts, Limits::NONE)?;
    app.grant_write("operator", &campaigns, Limits::NONE)?;
    app.grant_write("operator", &impressions, Limits::NONE)?;
    assert_eq!(app.finish(), compile(PINECREST));
    Ok(())
}

const GAMES: &str = "
    CREATE TABLE players (id INT PRIMARY KEY, team TEXT, level INT NOT NULL DEFAULT 1 MERGE MAX);
    CREATE TABLE notes (id INT PRIMARY KEY, body TEXT NOT NULL) ON CONFLICT KEEP ALL;
    CREATE TABLE best (player INT PRIMARY KEY, score MAXIMUM);
    CREATE SET online (player INT);
    CREATE VIEW teams AS SELECT team, COUNT(*), SUM(score), COUNT(DISTINCT level) AS levels
        FROM players LEFT JOIN best ON player = id GROUP BY team;
    CREATE VIEW pairs AS SELECT COUNT(*) FROM teams, notes;
    CREATE VIEW known AS (SELECT id FROM players UNION SELECT id FROM notes) INTERSECT SELECT * FROM online;
    CREATE VIEW labels AS SELECT CASE WHEN level IN (1, 2) OR NOT team LIKE 'a%' THEN UPPER(team)
        ELSE COALESCE(team, '') || CAST(-level % 3 AS TEXT) END AS label, NULL::REAL AS blank FROM players;
";

#[test]
fn every_operator_is_the_same_in_rust_and_in_sql() -> Result<(), AppError> {
    let mut app = App::builder();
    let options = TableOptions::<(Option<String>, i64)>::new()
        .default_to(|(_, level)| level, 1)
        .merge(|(_, level)| level, Merge::Max);
    let players: Table<i64, _> = app.table_with("players", ["id", "team", "level"], options)?;
    let notes: Table<i64, String> =
        app.table_with("notes", ["id", "body"], TableOptions::new().keep_all())?;
    let best: Tally<i64, Maximum> = app.tally("best", ["player", "score"])?;
    let online: Tally<i64, Set> = app.tally("online", ["player"])?;

    let teams = players.rows().lookup(&best, |(id, _)| id).group(
        |((_, (team, _)), _)| team,
        |((_, (_, level)), score)| (Summary::count(), score.sum(), level.count_distinct()),
    );
    let teams = app.view("teams", ["team", "count", "sum", "levels"], teams)?;
    app.view("pairs", ["count"], teams.rows().product(notes.rows()).fold(|_| Summary::count()))?;
    let ids = players.rows().map(|(id, _)| id).union(notes.rows().map(|(id, _)| id));
    app.view("known", ["id"], ids.intersect(online.rows().map(|(id, ())| id)))?;
    let labels = players.rows().map(|(_, (team, level))| {
        let is_plain = level.is_in([1, 2]) | !team.like("a%");
        let numbered = team.unwrap_or("").concat((-level % 3).cast::<String>());
        (is_plain.then_else(team.upper(), numbered), Term::constant(None::<f64>))
    });
    app.view("labels", ["label", "blank"], labels)?;
    assert_eq!(app.finish(), compile(GAMES));
    Ok(())
}

#[test]
fn tuples_go_into_a_replica_and_come_back() -> Result<(), Box<dyn std::error::Error>> {
    let mut app = App::builder();
    let seats: Table<(i64, String), (f64, Option<bool>)> =
        app.table("seats", ["row", "letter", "price", "sold"])?;
    let mut replica = Replica::new(app.finish().into());
    let seat = |letter: &str| (1, letter.to_string());
    let edits = [
        seats.insert(seat("a"), (9.5, None)),
        seats.insert(seat("b"), (9.5, None)),
        seats.update(seat("a"), |(_, sold)| sold, Some(true)),
        seats.delete(seat("b")),
    ];
    let delta = replica.prepare(&mut Author::new(1), &edits)?;
    replica.merge(&delta);
    replica.step();
    let rows: Vec<_> = replica.read(seats.id()).iter().map(|row| seats.decode(&row)).collect();
    assert_eq!(rows, [Some((seat("a"), (9.5, Some(true))))]);
    assert_eq!(Record::from_values(&seats.key(seat("a"))), Some(seat("a")));
    Ok(())
}

#[test]
fn values_of_another_shape_do_not_decode() {
    let one = Value::Int(1);
    for values in
        [&[one.clone()][..], &[one.clone(), Value::Null], &[one.clone(), one.clone(), one]]
    {
        assert_eq!(<(i64, i64)>::from_values(values), None);
    }
}

#[test]
fn what_the_compiler_cannot_see_is_an_error_with_advice() {
    let mut app = App::builder();
    let table: Result<Table<Option<i64>, ()>, _> = app.table("t", ["id"]);
    let advice = "column `id` is part of the key, which cannot be null: declare it NOT NULL";
    assert_eq!(table.unwrap_err().to_string(), advice);
}
