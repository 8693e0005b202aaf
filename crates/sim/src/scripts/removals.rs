//! No edge shows a row together with, or after, a write whose author had seen that row and removed it.

use std::collections::BTreeSet;

use driftwood_protocol::{Charter, Stamp};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{slow::operator, *};

const D: EdgeId = EdgeId(3);
const EDGES: [EdgeId; 4] = [A, B, C, D];

/// The inserts and deletes of `notes` in a history. That table shows all concurrent rows of a key.
///
/// Each write has a number, which is the value that it inserts. It inserts a contract of that number
/// too, so reads alone tell which writes an edge shows.
#[derive(Default)]
struct Notes(Vec<Noted>);

struct Noted {
    keys: Vec<i64>,
    /// The writes that its author showed.
    after: BTreeSet<i64>,
}

fn integers(world: &World, edge: EdgeId, table: &str) -> Vec<Vec<i64>> {
    let rows = world.core(edge).replica().read(relation(table));
    rows.iter().map(|row| row.iter().filter_map(Value::as_int).collect()).collect()
}

fn shown_writes(world: &World, edge: EdgeId) -> BTreeSet<i64> {
    integers(world, edge, "contracts").concat().into_iter().collect()
}

fn routes_between(one: EdgeId, other: EdgeId) -> [Route; 2] {
    [(one, other), (other, one)]
}

impl Notes {
    /// The next write at `edge`: of each key, an insert if it `stays`, or else a delete.
    fn draft(&mut self, world: &World, edge: EdgeId, keys: &[i64], stays: bool) -> Vec<Write> {
        let (table, number) = (relation("notes"), Value::Int(self.0.len() as i64));
        self.0.push(Noted { keys: keys.to_vec(), after: shown_writes(world, edge) });
        let edit = |&key: &i64| match stays {
            true => Edit::Insert { table, row: Row::new([key.into(), number.clone()]) },
            false => Edit::Delete { table, key: key.into() },
        };
        let marker = Edit::Insert {
            table: relation("contracts"),
            row: Row::new([number.clone(), true.into()]),
        };
        keys.iter().map(edit).chain([marker]).map(Write::Table).collect()
    }

    fn write(&mut self, world: &mut World, edge: EdgeId, keys: &[i64], stays: bool) -> Result<()> {
        let writes = self.draft(world, edge, keys, stays);
        world.save(edge, writes)
    }

    fn prepare(
        &mut self,
        world: &mut World,
        edge: EdgeId,
        keys: &[i64],
        stays: bool,
    ) -> Result<Stamp> {
        let writes = self.draft(world, edge, keys, stays);
        match world.request(edge, Request::Prepare(operator(), writes))? {
            Response::Prepared(stamp) => Ok(stamp),
            other => bail!("a write was prepared as {other:?}"),
        }
    }

    /// Runs for a while, and judges every edge after each step.
    fn watch(&self, world: &mut World, duration_ms: u64) -> Result<()> {
        for _ in 0..duration_ms / 10 {
            world.run_for(10)?;
            let running =
                EDGES.into_iter().filter(|it| world.edges[usize::from(it.0)].process.is_some());
            for edge in running {
                let shown = shown_writes(world, edge);
                for row in integers(world, edge, "notes") {
                    let has_removed = |&number: &i64| {
                        let write = &self.0[number as usize];
                        write.keys.contains(&row[0]) && write.after.contains(&row[1])
                    };
                    if let Some(later) = shown.iter().find(|it| has_removed(it)) {
                        bail!("{edge} shows the row {row:?}, though it shows write {later}");
                    }
                }
            }
        }
        Ok(())
    }
}

/// Four edges with no link between any two.
fn apart(tuning: Tuning) -> Result<World> {
    let mut world = settled_with(4, tuning)?;
    EDGES.iter().for_each(|&one| world.network.cut(&EDGES.map(|other| (one, other))));
    world.run_for(4000)?;
    Ok(world)
}

fn heal(world: &mut World) {
    EDGES.iter().for_each(|&one| world.network.mend(&EDGES.map(|other| (one, other))));
}

fn commit(world: &mut World, edge: EdgeId, stamp: Stamp) -> Result<()> {
    world.request(edge, Request::Commit(stamp, Durability::Saved)).map(drop)
}

/// A and B have a row. B replaces it more often than a stamp repeats, and prepares its delete, which
/// is committed at D. Then D meets A.
fn defer_a_delete() -> Result<(World, Notes, Stamp)> {
    let (mut world, mut notes) = (apart(Tuning::default())?, Notes::default());
    notes.write(&mut world, A, &[1], true)?;
    world.network.mend(&routes_between(A, B));
    notes.watch(&mut world, 4000)?;
    world.network.cut(&routes_between(A, B));
    (0..20).try_for_each(|_| notes.write(&mut world, B, &[1], true))?;
    let stamp = notes.prepare(&mut world, B, &[1], false)?;
    commit(&mut world, D, stamp.clone())?;
    assert_eq!(world.status(D).unsafe_edits, 1);
    world.kill(D);
    world.network.mend(&routes_between(A, D));
    notes.watch(&mut world, 20_000)?;
    assert_eq!(shown_writes(&world, D), [0].into());
    Ok((world, notes, stamp))
}

#[test]
fn a_stamp_is_saved_and_shows_once_the_removals_that_it_does_not_repeat_have_come() -> Result<()> {
    let (mut world, notes, _) = defer_a_delete()?;
    heal(&mut world);
    notes.watch(&mut world, 6000)?;
    for edge in EDGES {
        assert_eq!(shown_writes(&world, edge).len(), 22);
        assert_eq!(world.status(edge).unsafe_edits, 0);
        assert!(!world.status(edge).events.contains_key("stamps_shown_without_lost_edits"));
    }
    Ok(())
}

#[test]
fn a_stamp_shows_without_the_edits_before_it_once_no_edge_has_them() -> Result<()> {
    let (mut world, _, stamp) = defer_a_delete()?;
    world.wipe(B);
    heal(&mut world);
    world.run_for(30_000)?;
    for edge in EDGES {
        assert_eq!(shown_writes(&world, edge), [0, 21].into());
    }
    // The row that the lost edits had removed is back, so the delete is never called safe.
    let told = world.request(D, Request::Commit(stamp, Durability::Safe))?;
    assert!(matches!(told, Response::Written(Durability::Saved, _)));
    Ok(())
}

#[test]
fn a_stamp_becomes_safe_without_lost_edits_if_no_older_row_is_back() -> Result<()> {
    let (mut world, mut notes) = (apart(Tuning::default())?, Notes::default());
    (0..20).try_for_each(|_| notes.write(&mut world, B, &[1], true))?;
    let stamp = notes.prepare(&mut world, B, &[1], true)?;
    commit(&mut world, D, stamp.clone())?;
    world.wipe(B);
    heal(&mut world);
    world.run_for(30_000)?;
    assert!(world.status(D).events.contains_key("stamps_shown_without_lost_edits"));
    let told = world.request(D, Request::Commit(stamp, Durability::Safe))?;
    assert!(matches!(told, Response::Written(Durability::Safe, _)));
    Ok(())
}

#[test]
fn an_edge_that_retires_hands_over_a_stamp_that_it_has_not_shown() -> Result<()> {
    let (mut world, notes, _) = defer_a_delete()?;
    world.impose(world.layout.retiring(D)?.settled(), &[A, C, D])?;
    let has_handed_over =
        |world: &mut World| match world.ask(D, Request::Amend(Charter::default().into()))?? {
            Response::Amended(testimony) => Ok(testimony.has_handed_over),
            other => bail!("an amendment was answered with {other:?}"),
        };
    notes.watch(&mut world, 5000)?;
    assert!(!has_handed_over(&mut world)? && world.status(D).unsafe_edits == 1);
    world.network.mend(&[routes_between(C, D), routes_between(A, C)].concat());
    notes.watch(&mut world, 8000)?;
    assert!(has_handed_over(&mut world)?);

    world.isolate(D);
    world.wipe(D);
    world.network.mend(&[routes_between(A, B), routes_between(B, C)].concat());
    world.run_for(10_000)?;
    for edge in [A, B, C] {
        assert_eq!(shown_writes(&world, edge).len(), 22);
    }
    Ok(())
}

#[test]
fn an_edge_fetches_an_insert_only_with_the_earlier_delete_though_it_does_not_name_that()
-> Result<()> {
    let (mut world, mut notes) = (settled(4)?, Notes::default());
    notes.write(&mut world, A, &[1], true)?;
    // D misses the news of the delete, and hears of the insert before any digest differs.
    world.network.cut(&[(B, D), (C, D)]);
    notes.watch(&mut world, 100)?;
    world.hold((A, D));
    notes.write(&mut world, A, &[1], false)?;
    world.stop_holding((A, D));
    notes.write(&mut world, A, &[1], true)?;
    notes.watch(&mut world, 150)?;
    assert_eq!(shown_writes(&world, D), [0, 1, 2].into());
    assert!(world.status(D).events.contains_key("edits_asked_for_in_order"));
    Ok(())
}

/// Links come and go, edges restart, and stamps are committed anywhere. No disk is lost.
fn play_randomly(seed: u64) -> Result<World> {
    let mut random = StdRng::seed_from_u64(seed);
    let log_bytes = *[1, 1000, 1 << 20].choose(&mut random).expect("there are some");
    let page_bytes = *[100, 1 << 20].choose(&mut random).expect("there are some");
    let tuning = Tuning { log_bytes, lone_bytes: log_bytes / 4, page_bytes, ..Tuning::default() };
    let (mut world, mut notes, mut stamps) = (apart(tuning)?, Notes::default(), Vec::new());
    for _ in 0..60 {
        let [edge, other] = [(); 2].map(|()| EdgeId(random.random_range(0..4)));
        let keys: &[i64] = [&[1][..], &[1], &[2], &[1, 2]][random.random_range(0..4)];
        let stays = random.random_bool(0.7);
        let is_up = world.node(edge).process.is_some();
        match random.random_range(0..12) {
            0..2 if is_up => notes.write(&mut world, edge, keys, stays)?,
            2..5 if is_up => stamps.push(notes.prepare(&mut world, edge, keys, stays)?),
            5..8 if is_up && !stamps.is_empty() => {
                let stamp = stamps.swap_remove(random.random_range(0..stamps.len()));
                commit(&mut world, edge, stamp)?;
            }
            8 => world.kill(edge),
            9 | 10 if edge != other => {
                world.network.mend(&routes_between(edge, other));
                notes.watch(&mut world, random.random_range(500..3000))?;
                world.network.cut(&routes_between(edge, other));
            }
            _ => {}
        }
        notes.watch(&mut world, 200)?;
    }
    heal(&mut world);
    notes.watch(&mut world, 10_000)?;
    for edge in EDGES {
        let shown = shown_writes(&world, edge).len();
        anyhow::ensure!(shown + stamps.len() == notes.0.len(), "{edge} lacks a saved write");
    }
    Ok(world)
}

/// `HISTORIES` may name another number of them.
#[test]
fn no_older_row_comes_back_in_random_histories() -> Result<()> {
    let count = std::env::var("HISTORIES").map_or(Ok(100), |count| count.parse())?;
    let deferrals = (0..count).into_par_iter().map(|seed| {
        let mut world = play_randomly(seed).with_context(|| format!("seed {seed}"))?;
        Ok(EDGES
            .iter()
            .filter_map(|&it| world.status(it).events.get("stamps_deferred").copied())
            .sum::<u64>())
    });
    assert!(deferrals.sum::<Result<u64>>()? > 0, "no stamp was deferred");
    Ok(())
}
