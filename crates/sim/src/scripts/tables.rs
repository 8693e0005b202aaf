//! Tables reach an edge in bounded pages, and a cut-off edge keeps its edits in bounded room.

use driftwood_lattice::Lattice;

use super::{
    super::network::Capacity,
    slow::{campaigns, operator},
    *,
};

const PAGE_BYTES: usize = 20_000;
/// Rows of 2 KB, so the table has about twenty pages.
const ROWS: i64 = 200;

/// Each message goes whole, so that a route which loses long ones shows a page that is too long.
fn small_pages(log_bytes: usize) -> Tuning {
    Tuning {
        page_bytes: PAGE_BYTES / 8,
        piece_bytes: 1 << 20,
        log_bytes,
        relay_bytes: 1000,
        ..Tuning::default()
    }
}

/// Three edges whose links carry no message of two pages, and a page in about 0.2 s.
fn paged(log_bytes: usize) -> Result<World> {
    let mut world = settled_with(3, small_pages(log_bytes))?;
    for route in [(A, B), (B, A), (A, C), (C, A), (B, C), (C, B)] {
        world.network.chokes.insert(route, 2 * PAGE_BYTES);
    }
    world.mix.capacity = Some(Capacity { bytes_per_s: 100_000, latency_ms: 5 });
    Ok(world)
}

fn set_cap(id: i64, cap: i64) -> Write {
    let (table, columns) = (relation("campaigns"), vec![(2, cap.into())]);
    Write::Table(Edit::Update { table, key: id.into(), columns })
}

impl World {
    /// Inserts every row, or replaces it.
    fn stock(&mut self, edge: EdgeId) -> Result<()> {
        for first in (0..ROWS).step_by(4) {
            let write = Request::Write(operator(), campaigns(first..first + 4), Durability::Safe);
            self.request(edge, write)?;
        }
        self.run_for(5000)
    }

    fn events(&mut self, edge: EdgeId, name: &str) -> u64 {
        self.status(edge).events.get(name).copied().unwrap_or(0)
    }

    fn run_until_staged(&mut self, edge: EdgeId, pages: u64) -> Result<()> {
        let began = self.now;
        while self.node(edge).process.is_none()
            || self.events(edge, "pages_of_tables_staged") < pages
        {
            anyhow::ensure!(self.now < began + 30_000, "no transfer is under way");
            self.run_for(20)?;
        }
        Ok(())
    }

    #[track_caller]
    fn assert_same_tables(&self, edge: EdgeId, other: EdgeId) {
        assert!(!self.core(edge).is_catching_up(), "{edge} does not catch up");
        let [tables, others] = [edge, other].map(|it| self.core(it).replica().catalog());
        assert!(tables == others, "{edge} and {other} differ");
    }

    fn stored_bytes(&mut self, edge: EdgeId) -> usize {
        let mut bytes = 0;
        let count = &mut |key: &[u8], value: &[u8]| bytes += key.len() + value.len();
        driftwood_protocol::Storage::scan(&mut self.node(edge).disk, &[], count);
        bytes
    }
}

#[test]
fn a_wiped_edge_catches_up_in_pages_from_a_log_and_from_a_state() -> Result<()> {
    for (log_bytes, is_staged) in [(1 << 20, false), (1000, true)] {
        let mut world = paged(log_bytes)?;
        world.stock(A)?;
        world.network.sent_bytes.clear();
        world.wipe(C);
        world.run_for(20_000)?;
        world.assert_same_tables(C, A);
        assert_eq!(world.events(C, "pages_of_tables_staged") >= 15, is_staged);
        let sent = world.network.sent_bytes[&(A, C)] + world.network.sent_bytes[&(B, C)];
        assert!(sent < 600_000, "{sent} bytes for 400 KB of rows");
        world.kill(C);
        world.run_for(3000)?;
        world.assert_same_tables(C, A);
    }
    Ok(())
}

#[test]
fn a_transfer_resumes_after_either_end_restarts_and_at_another_peer() -> Result<()> {
    let mut world = paged(1000)?;
    world.stock(A)?;
    let to_b = [(B, C), (C, B)];
    world.network.cut(&to_b);
    world.wipe(C);
    world.run_until_staged(C, 5)?;
    world.kill(C);
    world.run_until_staged(C, 4)?;
    world.kill(A);
    world.run_until_staged(C, 8)?;
    world.network.cut(&[(A, C), (C, A)]);
    world.network.mend(&to_b);
    world.run_for(15_000)?;
    assert!(world.core(C).replica().catalog() == world.core(B).replica().catalog());
    assert_eq!(world.events(C, "transfers_begun"), 0, "it has begun again");
    assert!(world.events(C, "pages_of_tables_staged") <= 17);
    Ok(())
}

#[test]
fn a_repair_shows_at_once_and_has_the_edits_that_were_made_during_it() -> Result<()> {
    let mut world = paged(1000)?;
    world.stock(A)?;
    let routes = world.isolate(C);
    world.stock(A)?;
    let old = world.core(C).replica().catalog().clone();
    world.network.mend(&routes);
    // Rows that have been sent and rows that have not are updated, deleted and replaced.
    for (pages, id) in (2..15).step_by(3).zip((0..).step_by(3)) {
        world.run_until_staged(C, pages)?;
        assert!(*world.core(C).replica().catalog() == old, "part of a state is shown");
        for id in [id, ROWS - 3 - id] {
            let delete = Edit::Delete { table: relation("campaigns"), key: (id + 1).into() };
            let writes = [vec![set_cap(id, 77), Write::Table(delete)], campaigns(id + 2..id + 3)];
            world.save(A, writes.concat())?;
        }
    }
    world.run_for(15_000)?;
    world.assert_same_tables(C, A);
    assert_eq!(world.events(C, "transfers_begun"), 1);
    world.kill(C);
    world.run_for(3000)?;
    world.assert_same_tables(C, A);
    Ok(())
}

#[test]
fn pages_of_a_state_that_is_lost_are_never_shown() -> Result<()> {
    let mut world = paged(1000)?;
    let routes = world.isolate(C);
    world.stock(B)?;
    // Only A has these. Whichever author's rows come first, some of them are among the pages.
    world.network.cut(&[(A, B), (B, A)]);
    world.save(A, (0..ROWS).map(|id| set_cap(id, 77)).collect())?;
    world.network.mend(&[(A, C), (C, A)]);
    world.run_until_staged(C, 5)?;
    world.wipe(A);
    world.network.mend(&[routes, vec![(A, B), (B, A)]].concat());
    world.run_for(30_000)?;
    world.assert_same_tables(C, B);
    assert_eq!(world.events(C, "transfers_begun"), 2);
    Ok(())
}

#[test]
fn a_cut_off_edge_keeps_many_edits_of_few_rows_in_bounded_room() -> Result<()> {
    let mut world = settled_with(3, Tuning { lone_bytes: 2000, ..Tuning::default() })?;
    world.save(A, campaigns(0..5))?;
    world.run_for(3000)?;
    let before = world.core(B).replica().catalog().clone();
    let routes = world.isolate(A);
    world.run_for(5000)?;
    let mut sizes = Vec::new();
    for spell in 0..3 {
        (0..1000).try_for_each(|it| world.save(A, vec![set_cap(it % 5, 1000 * spell + it)]))?;
        world.run_for(5000)?;
        sizes.push(world.stored_bytes(A));
    }
    // What is merged is one by one neither in the log nor in memory. Each edit took over 50 bytes.
    assert!(sizes[2] < sizes[0] + 5000, "{sizes:?}");

    // Its peers say what they have, and can get none of its edits.
    world.network.chokes.extend([((A, B), 150), ((A, C), 150)]);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert!(
        *world.core(A).replica_for_devices().catalog().seen() == *before.seen(),
        "an unsafe edit is published"
    );
    let routes = world.isolate(A);
    world.network.chokes.clear();

    let latest = world.core(A).replica().catalog().clone();
    world.kill(A);
    world.run_for(8000)?;
    assert!(*world.core(A).replica().catalog() == latest);
    assert_eq!(world.status(A).unsafe_edits, 3000);
    assert!(
        *world.core(A).replica_for_devices().catalog().seen() == *before.seen(),
        "an unsafe edit is published"
    );

    world.network.mend(&routes);
    world.run_for(8000)?;
    assert_eq!(world.status(A).unsafe_edits, 0);
    world.kill(A);
    world.isolate(A);
    world.run_for(3000)?;
    assert!(world.core(A).replica_for_devices().catalog().seen().covers(latest.seen()));
    for edge in [A, B, C] {
        assert!(*world.core(edge).replica().catalog() == latest);
    }
    Ok(())
}
