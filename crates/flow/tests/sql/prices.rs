//! A count times a price is sent as coarsely as one that is compared by itself.

use std::sync::Arc;

use driftwood_flow::{App, Author, Content, Edit, Holder, Replica, Row, Value};
use driftwood_lattice::Level;

use crate::compile;

fn with_test(test: &str) -> Arc<App> {
    let file = format!(
        "CREATE TABLE ads (id BIGINT PRIMARY KEY, price BIGINT, budget BIGINT);
         CREATE TABLE shown (ad BIGINT PRIMARY KEY, n COUNTER);
         CREATE VIEW open AS SELECT id FROM ads LEFT JOIN shown ON ad = id WHERE {test};"
    );
    compile(&file).into()
}

/// The bounds must suit a game that still multiplies, too: `n * price + 0` is no gate, and stands for it.
#[test]
fn every_sign_remainder_null_and_overflow_gives_the_rows_of_the_exact_count() {
    let numbers = [i64::MIN, -7, -3, -1, 0, 1, 3, 7, 9, 1 << 61, i64::MAX].map(Value::Int);
    let numbers = [&numbers[..], &[Value::Null]].concat();
    let pairs =
        numbers.iter().flat_map(|price| numbers.iter().map(move |it| [price.clone(), it.clone()]));
    let rows = Vec::from_iter(
        (0..).zip(pairs).map(|(id, pair)| Row::new([&[Value::Int(id)], &pair[..]].concat())),
    );
    for op in ["<", "<=", ">", ">="] {
        for form in [format!("n * price {op} budget"), format!("budget {op} price * n")] {
            let (app, exact) = (
                with_test(&form),
                with_test(
                    &form
                        .replace("n * price", "(n * price + 0)")
                        .replace("price * n", "(price * n + 0)"),
                ),
            );
            let [ads, shown, open] = ["ads", "shown", "open"].map(|name| app.find(name).unwrap());
            assert_eq!(app.contents(open)[1], Content::CoarseLevels(shown));
            assert_eq!(exact.contents(open)[1], Content::ExactLevels(shown));
            let edits = Vec::from_iter(
                rows.iter().map(|row| Edit::Insert { table: ads, row: row.clone() }),
            );
            let mut replicas = [&app, &exact].map(|app| Replica::new(app.clone()));
            let mut holders = [&app, &exact].map(|app| Holder::new(app.clone()));
            let delta = replicas[0].prepare(&mut Author::new(1), &edits).unwrap();
            replicas[0].publish(open);
            replicas.iter_mut().for_each(|replica| _ = replica.merge(&delta));
            for up in (0..12).chain([1 << 60, 1 << 61, (1 << 61) + 1, 1 << 62, i64::MAX as u64]) {
                let steps = replicas.each_mut().map(|replica| {
                    (0..rows.len() as i64)
                        .for_each(|id| replica.raise(shown, &id.into(), Level { up, down: 0 }));
                    replica.step()
                });
                let expected = Vec::from_iter(replicas[1].read(open).iter());
                assert_eq!(
                    Vec::from_iter(replicas[0].read(open).iter()),
                    expected,
                    "{form} at {up}"
                );
                for holder in &mut holders {
                    steps[0].deltas.iter().for_each(|(_, delta)| _ = holder.merge(open, delta));
                    holder.step();
                    assert_eq!(
                        Vec::from_iter(holder.read(open).unwrap().iter()),
                        expected,
                        "{form} at {up}"
                    );
                }
            }
        }
    }
}

#[test]
fn it_has_the_edition_that_it_had_with_exact_counts() {
    let app = with_test("n * price < budget");
    let exact = with_test("n * price + 0 < budget");
    let open = app.find("open").unwrap();
    assert_eq!(app.edition(open), exact.edition(open));
    assert!(!app.sends_alike(&exact, open));
}
