//! Everything that makes an application: SQL, the typed API, and the optimiser behind both.

mod against_sqlite;
mod days;
mod declarations;
mod drafts;
mod exports;
mod expressions;
mod hostile;
mod joins;
mod limits_and_absence;
mod masks;
mod mistakes;
mod new_files;
mod one_off;
mod plans;
mod policies;
mod postgresql;
mod prices;
mod queries;
mod rows;
mod slices;
mod slices_against_sqlite;
mod typed;
mod types;
mod upgrades;

use driftwood_flow::{App, Definition, Relation};

const PINECREST: &str = include_str!("../../../../examples/pinecrest/app.sql");

/// Compiles `source`, or fails with the report that a person would see.
fn compile(source: &str) -> App {
    App::from_sql(source).unwrap_or_else(|error| panic!("{:?}", miette::Report::new(error)))
}

fn relation<'a>(app: &'a App, name: &str) -> &'a Relation {
    &app[app.find(name).expect("the relation is declared")]
}

fn explain(app: &App, view: &str) -> String {
    let Definition::View(plan) = &relation(app, view).definition else { panic!("not a view") };
    plan.explain(app)
}
