//! Times one change of a view with each operator, at 40,000 and 400,000 rows, and a one-off search.
//!
//! `cargo run --release -p driftwood-flow --example operator_costs`

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use driftwood_flow::{App, Author, Edit, Holder, QueryError, Replica, Row, Value};
use driftwood_lattice::Level;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const SCHEMA: &str = "
    CREATE TABLE products (id BIGINT PRIMARY KEY, name TEXT, brand BIGINT NOT NULL);
    CREATE TABLE brands (id BIGINT PRIMARY KEY, name TEXT);
    CREATE TABLE sold (product BIGINT PRIMARY KEY, n COUNTER);";
const VIEWS: [(&str, &str); 8] = [
    ("JOIN, to compare", "SELECT p.id, b.name FROM products p JOIN brands b ON b.id = brand"),
    ("LEFT JOIN", "SELECT p.id, b.name FROM products p LEFT JOIN brands b ON b.id = brand"),
    ("NOT IN", "SELECT id FROM products WHERE brand NOT IN (SELECT id FROM brands)"),
    ("EXCEPT", "SELECT brand FROM products EXCEPT SELECT id FROM brands"),
    ("LIMIT of a table", "SELECT id FROM products ORDER BY brand DESC LIMIT 10"),
    ("LIMIT of a counter", "SELECT product, n FROM sold ORDER BY n DESC LIMIT 10"),
    ("MAX of a counter", "SELECT MAX(n) FROM sold"),
    ("AVG and FILTER", "SELECT AVG(n) FILTER (WHERE n > 9) FROM sold"),
];
const SEARCH: &str = "SELECT id, name FROM products WHERE name ILIKE $1 ORDER BY name LIMIT 20";
const CHANGES: u32 = 2_000;

fn main() -> Result<()> {
    for rows in [40_000, 400_000] {
        println!("{rows} rows\n{:20}{:>10}{:>10}", "µs a change", "edge", "holder");
        VIEWS.into_iter().try_for_each(|(label, query)| measure(label, query, rows))?;
        search(rows)?;
    }
    Ok(())
}

/// Half of the products have a brand that is there.
fn stocked(app: &Arc<App>, rows: i64, random: &mut StdRng) -> Result<Replica> {
    let [products, brands, sold] = ["products", "brands", "sold"].map(|it| app.find(it).unwrap());
    let (mut replica, mut edits) = (Replica::new(app.clone()), Vec::new());
    for id in 0..rows {
        let name = Value::from(format!("Organic Product {:x}", random.random::<u32>()).as_str());
        let row = Row::new([id.into(), name.clone(), random.random_range(0..rows).into()]);
        edits.push(Edit::Insert { table: products, row });
        edits.extend(
            (id % 2 == 0).then(|| Edit::Insert { table: brands, row: Row::new([id.into(), name]) }),
        );
        replica.raise(sold, &id.into(), Level { up: random.random_range(1..1_000), down: 0 });
    }
    replica.merge(&replica.prepare(&mut Author::new(1), &edits)?);
    replica.step();
    Ok(replica)
}

fn measure(label: &str, query: &str, rows: i64) -> Result<()> {
    let app = Arc::new(App::from_sql(&format!("{SCHEMA} CREATE VIEW v AS {query};"))?);
    let [products, sold, view] = ["products", "sold", "v"].map(|it| app.find(it).unwrap());
    let (random, mut author) = (&mut StdRng::seed_from_u64(1), Author::new(2));
    let (mut replica, mut holder) = (stocked(&app, rows, random)?, Holder::new(app.clone()));
    holder.merge(view, &replica.publish(view));
    let (mut deltas, began) = (Vec::new(), Instant::now());
    for turn in 0..CHANGES {
        let other = random.random_range(0..rows);
        if query.contains("sold") {
            replica.raise(sold, &other.into(), Level { up: (turn + 500).into(), down: 0 });
        } else {
            let row = Row::new([(rows + i64::from(turn)).into(), Value::Null, other.into()]);
            replica.merge(&replica.prepare(&mut author, &[Edit::Insert { table: products, row }])?);
        }
        deltas.extend(replica.step().deltas);
    }
    let (at_edge, began) = (began.elapsed() / CHANGES, Instant::now());
    for (_, delta) in &deltas {
        holder.merge(view, delta);
        holder.step();
    }
    let [at_edge, at_holder] =
        [at_edge, began.elapsed() / CHANGES].map(|it| it.as_secs_f64() * 1e6);
    ensure!(holder.read(view).context("it is held")?.iter().eq(replica.read(view).iter()));
    println!("{label:20}{at_edge:10.1}{at_holder:10.1}");
    Ok(())
}

/// On a holder, as a device does it.
fn search(rows: i64) -> Result<()> {
    let app = Arc::new(App::from_sql(SCHEMA)?);
    let (products, mut holder) = (app.find("products").unwrap(), Holder::new(app.clone()));
    holder.merge(products, &stocked(&app, rows, &mut StdRng::seed_from_u64(1))?.publish(products));
    holder.step();
    for pattern in ["%uct ab%", "%ORGANIC%"].repeat(3) {
        let began = Instant::now();
        let query = app.query(SEARCH, &[pattern.into()], |_| true)?;
        let gathered =
            query.gather::<QueryError>(holder.calendar(), |id, _| Ok(holder.read(id).unwrap()))?;
        let copied = began.elapsed();
        ensure!(gathered.answer()?.len() == 20);
        println!(
            "search for {pattern}: {:.1?}, of which {copied:.1?} to compile and copy",
            began.elapsed()
        );
    }
    Ok(())
}
