//! The variables of every random history: one of each kind.

use std::{ops::Range, sync::Arc};

use driftwood_flow::{App, AppError, Column, Concurrent, Draft, Merge, Plan, TallyKind, Type};

/// A view's plan, and how many columns it has.
pub type View = (Arc<Plan>, usize);

/// From this seed on, histories have dates, times, exact numbers and UUIDs.
pub const FIRST_LOGICAL_SEED: u64 = 1_000_000_000;

/// The histories of these seeds have tops and left joins.
pub const TOP_SEEDS: Range<u64> = 900_000_000..FIRST_LOGICAL_SEED;

/// The variables for this seed, followed by these views.
pub fn app(seed: u64, views: &[View], optimised: bool) -> App {
    let variables = if seed < FIRST_LOGICAL_SEED { variables() } else { logical_variables() };
    let mut draft = variables.expect("the variables are valid");
    for (number, (plan, width)) in views.iter().enumerate() {
        let name = format!("view_{number}");
        let columns: Vec<_> = (0..*width).map(|column| format!("column_{column}")).collect();
        let declared = if optimised {
            draft.view(&name, &columns, plan)
        } else {
            draft.view_as_written(&name, &columns, plan)
        };
        declared.expect("the generator writes valid plans");
    }
    draft.finish()
}

fn logical_variables() -> Result<Draft, AppError> {
    use Concurrent::{KeepAll, PickOne};
    let day = || Column::new("day", Type::Date);
    let time = || Column::new("time", Type::Timestamp);
    let price = || Column::new("price", Type::Numeric);
    let id = || Column::new("id", Type::Uuid);
    let count = || Column::new("count", Type::Int);
    let merged = |column, merge| Column { merge, nullable: true, ..column };

    let mut draft = App::draft();
    draft.table(
        "plain",
        vec![id(), merged(price(), Merge::LastWriter), day(), count()],
        1,
        PickOne,
    )?;
    draft.table(
        "extremes",
        vec![day(), merged(time(), Merge::Max), merged(price(), Merge::Min)],
        1,
        PickOne,
    )?;
    draft.table("siblings", vec![price(), id(), count()], 1, KeepAll)?;
    draft.table("pairs", vec![time(), id(), price()], 2, PickOne)?;
    draft.tally("counter", vec![day(), count()], TallyKind::Counter)?;
    draft.tally("pair_counter", vec![day(), id(), count()], TallyKind::Counter)?;
    draft.tally("total", vec![count()], TallyKind::Counter)?;
    draft.tally("balance", vec![price(), count()], TallyKind::PnCounter)?;
    draft.tally("present", vec![time()], TallyKind::Set)?;
    Ok(draft)
}

fn variables() -> Result<Draft, AppError> {
    use Concurrent::{KeepAll, PickOne};
    let int = |name| Column::new(name, Type::Int);
    let nullable = |name| Column { nullable: true, ..int(name) };
    let flag = || Column { merge: Merge::Max, ..Column::new("flag", Type::Bool) };
    let least = || Column { merge: Merge::Min, ..nullable("least") };
    let text = || Column::new("name", Type::Text);

    let mut draft = App::draft();
    draft.table("plain", vec![int("id"), nullable("a"), nullable("b")], 1, PickOne)?;
    draft.table("strict", vec![int("id"), int("a")], 1, PickOne)?;
    draft.table("extremes", vec![int("id"), flag(), least(), nullable("a")], 1, PickOne)?;
    draft.table("siblings", vec![int("id"), nullable("a"), flag()], 1, KeepAll)?;
    draft.table("pairs", vec![int("id"), int("part"), int("a")], 2, PickOne)?;
    draft.table("members", vec![int("id")], 1, PickOne)?;
    draft.table("named", vec![text(), int("a")], 1, PickOne)?;
    draft.table("register", vec![int("a")], 0, KeepAll)?;
    draft.tally("counter", vec![int("id"), int("count")], TallyKind::Counter)?;
    draft.tally("pair_counter", vec![int("id"), int("part"), int("count")], TallyKind::Counter)?;
    draft.tally("total", vec![int("count")], TallyKind::Counter)?;
    draft.tally("balance", vec![int("id"), int("count")], TallyKind::PnCounter)?;
    draft.tally("present", vec![int("id")], TallyKind::Set)?;
    draft.tally("ever", vec![text()], TallyKind::GrowSet)?;
    draft.tally("raised", vec![int("id"), Column::new("flag", Type::Bool)], TallyKind::Flag)?;
    draft.tally("highest", vec![int("id"), int("value")], TallyKind::Max)?;
    draft.tally("lowest", vec![int("id"), int("value")], TallyKind::Min)?;
    Ok(draft)
}
