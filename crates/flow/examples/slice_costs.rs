//! Times edits and searches of a sliced view of 40,000 campaigns, with ever more games.
//!
//! `cargo run --release -p driftwood-flow --example slice_costs`

use std::{hint::black_box, time::Instant};

use anyhow::{Context, Result};
use driftwood_flow::{App, Author, Claims, Edit, Key, Replica, Row, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const CAMPAIGNS: i64 = 40_000;
const SCHEMA: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, cap BIGINT, games TEXT, payload TEXT);
    CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign));
    CREATE TABLE shown (campaign BIGINT PRIMARY KEY, count COUNTER);
    CREATE VIEW ads AS SELECT id, payload FROM campaigns LEFT JOIN shown s ON s.campaign = id
    WHERE count < cap AND ";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Targeting {
    None,
    List,
    Table,
}

fn main() -> Result<()> {
    measure(Targeting::None, 1)?;
    for targeting in [Targeting::List, Targeting::Table] {
        [1, 100, 1000].into_iter().try_for_each(|games| measure(targeting, games))?;
    }
    Ok(())
}

fn measure(targeting: Targeting, games: i64) -> Result<()> {
    let condition = match targeting {
        Targeting::None => "TRUE",
        Targeting::List => "auth.jwt()->>'game' = ANY(string_to_array(games, ','))",
        Targeting::Table => "id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game')",
    };
    let app = App::from_sql(&format!("{SCHEMA}{condition}"))?;
    let find = |name| app.find(name).context("it is declared");
    let (campaigns, targets, ads) = (find("campaigns")?, find("targets")?, find("ads")?);
    let (mut replica, mut author) = (Replica::new(app.into()), Author::new(1));
    let mut write = |replica: &mut Replica, edits: &[Edit]| -> Result<()> {
        replica.merge(&replica.prepare(&mut author, edits)?);
        black_box(replica.step());
        Ok(())
    };
    let (mut rng, name) = (StdRng::seed_from_u64(1), |game: i64| format!("game{game}"));
    for id in 0..CAMPAIGNS {
        let names = Vec::from_iter((0..games).filter(|_| rng.random_bool(0.05)).map(name));
        let list = if targeting == Targeting::List { names.join(",") } else { String::new() };
        let row = [id.into(), 1000.into(), Value::from(&*list), (&*format!("{id:300}")).into()];
        let mut edits = vec![Edit::Insert { table: campaigns, row: Row::new(row) }];
        for game in names.iter().filter(|_| targeting == Targeting::Table) {
            edits.push(Edit::Insert {
                table: targets,
                row: Row::new([(&**game).into(), id.into()]),
            });
        }
        write(&mut replica, &edits)?;
    }

    // A sliced view has no index until it is first read.
    replica.open_for(&Claims::new("nobody"), ads).map_err(anyhow::Error::msg)?;
    print!("{targeting:?}, {games} games:");
    let claims = |turn: i64| Claims::new("phone").with("game", name(turn % games));
    time("a new cap", 5000, |turn| {
        let (key, columns) = (rng.random_range(0..CAMPAIGNS).into(), vec![(1, turn.into())]);
        write(&mut replica, &[Edit::Update { table: campaigns, key, columns }])
    })?;
    if targeting == Targeting::Table {
        time("a target added and removed", 5000, |turn| {
            let values = [(&*name(turn % games)).into(), (CAMPAIGNS + turn).into()];
            write(&mut replica, &[Edit::Insert { table: targets, row: Row::new(values.clone()) }])?;
            write(&mut replica, &[Edit::Delete { table: targets, key: Key::new(values) }])
        })?;
    }
    if targeting != Targeting::None {
        time("opening a slice", games, |turn| Ok(_ = replica.open_for(&claims(turn), ads)))?;
    }
    println!();
    Ok(())
}

fn time(what: &str, turns: i64, work: impl FnMut(i64) -> Result<()>) -> Result<()> {
    let start = Instant::now();
    (0..turns).try_for_each(work)?;
    print!("  {what} {:.1} µs.", start.elapsed().as_secs_f64() * 1e6 / turns as f64);
    Ok(())
}
