//! A year of daily budgets and billing on six edges in one process: `year [DAYS] [BILLING_KEYS] [open]`.
//!
//! It prints what some of the days cost. With `open`, the tallies are not partitioned, for comparison.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use driftwood_flow::{App, Date, Edit, Key, Row, TallyOp};
use driftwood_protocol::{
    Caller, Durability, Edge, EdgeId, Layout, MemoryStorage, Output, Request, RequestId, Response,
    Start, Write,
    export::{Destination, DrainRequest, Receipt},
};

const SQL: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, daily_cap BIGINT NOT NULL);
    CREATE TABLE spend (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
      PARTITION BY (day) WITH (export = 'also');
    CREATE SET visits (day DATE, player BIGINT) PARTITION BY (day) WITH (export = 'never');
    CREATE TABLE billing (day DATE, line BIGINT, count COUNTER, PRIMARY KEY (day, line)) WITH (export = 'only');
    CREATE VIEW ads AS SELECT c.id FROM campaigns c
      LEFT JOIN spend s ON s.campaign = c.id AND s.day = CURRENT_DATE WHERE s.count < c.daily_cap;
    GRANT SELECT ON ads TO phone;
    GRANT ALL ON campaigns, spend, visits, billing TO operator;";

const EDGES: u16 = 6;
const CAMPAIGNS: i64 = 10_000;
const VISITS: i64 = 2_000;
const WRITE_KEYS: usize = 2_000;

#[derive(Default)]
struct Cluster {
    edges: Vec<(Edge, MemoryStorage)>,
    now: u64,
    reply: Option<Response>,
}

fn main() {
    let number = |place, default| {
        std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"))
    };
    let (days, billing_keys): (i64, i64) = (number(1, 365), number(2, 200_000));
    let is_open = std::env::args().any(|it| it == "open");
    let sql = if is_open { SQL.replace("PARTITION BY (day)", "") } else { SQL.into() };
    let app = Arc::new(App::from_sql(&sql).expect("it is valid"));
    let id = |name| app.find(name).expect("it is declared");
    let mut cluster = Cluster::start(&app);
    let row = |campaign: i64| Row::new([campaign.into(), 50.into()]);
    cluster.write(
        (0..CAMPAIGNS)
            .map(|it| Write::Table(Edit::Insert { table: id("campaigns"), row: row(it) })),
    );

    println!("day  process MB  disk KB  gossip KB  midnight ms");
    for day in 1..=days {
        let (date, gossip) =
            (Date::from_days(20_000 + day).expect("it is near"), cluster.gossip_bytes());
        let midnight = Instant::now();
        cluster.edges.iter_mut().for_each(|(edge, _)| edge.set_date(date));
        cluster.run(3_000);
        let midnight_ms = midnight.elapsed().as_millis() / u128::from(EDGES);

        let write =
            |name, key: i64, op| Write::Tally(id(name), Key::new([date.into(), key.into()]), op);
        cluster
            .write((0..CAMPAIGNS).map(|it| write("spend", it, TallyOp::Add(1 + (it + day) % 100))));
        cluster.write(
            (0..VISITS).map(|it| write("visits", 1 << 30 | (day * VISITS + it), TallyOp::Insert)),
        );
        cluster.write((0..billing_keys).map(|it| write("billing", it, TallyOp::Add(1))));
        cluster.run(10_000);
        (0..EDGES).for_each(|seat| cluster.drain(seat));
        let listed = |(edge, _): &(Edge, _)| edge.replica().read(id("ads")).len().cast_signed();
        assert!(cluster.edges.iter().all(|it| listed(it) == CAMPAIGNS * 49 / 100));

        if day <= 14 || day > days - 7 || day % 100 == 0 {
            let disk: usize =
                cluster.edges[1].1.0.iter().map(|(key, value)| key.len() + value.len()).sum();
            let (memory, gossip) = (resident_kb() as f64 / 1024.0, cluster.gossip_bytes() - gossip);
            println!(
                "{day:>3}  {memory:>10.1}  {:>7}  {:>9}  {midnight_ms:>11}",
                disk / 1024,
                gossip / 1024
            );
        }
    }
}

fn resident_kb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    line.and_then(|it| it.trim().parse().ok()).unwrap_or(0)
}

impl Cluster {
    fn start(app: &Arc<App>) -> Self {
        let open = |seat| {
            let (mut disk, entropy) =
                (MemoryStorage::default(), (u128::from(seat) + 1) * 0x9e37_79b9_7f4a_7c15_f39c);
            let (layout, start) = (Layout::for_edges(EDGES), Start { vouched: false, entropy });
            (
                Edge::open(app.clone(), layout, EdgeId(seat), start, &mut disk, 0)
                    .expect("it is new"),
                disk,
            )
        };
        let mut cluster = Self { edges: (0..EDGES).map(open).collect(), ..Self::default() };
        cluster.run(5_000);
        cluster
    }

    fn write(&mut self, writes: impl Iterator<Item = Write>) {
        for some in Vec::from_iter(writes).chunks(WRITE_KEYS) {
            self.ask(
                0,
                Request::Write(Caller::new("ops", "operator"), some.to_vec(), Durability::Safe),
            );
        }
    }

    /// Takes what waits for the export, and throws it away.
    fn drain(&mut self, seat: u16) {
        let (destination, mut receipt) =
            (Destination { id: 1, generation: 1, commits: 0 }, Receipt::default());
        while let Response::Drained(page) =
            self.ask(seat, Request::Drain(DrainRequest { destination, receipt }))
            && !page.is_empty()
        {
            receipt = page.receipt;
        }
    }

    fn ask(&mut self, seat: u16, request: Request) -> Response {
        let (edge, disk) = &mut self.edges[usize::from(seat)];
        edge.handle_request(self.now, disk, RequestId(self.now), request);
        loop {
            self.run(50);
            if let Some(reply) = self.reply.take() {
                return reply;
            }
        }
    }

    fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 50 {
            self.now += 50;
            let mut due = VecDeque::from_iter(0..EDGES);
            while let Some(seat) = due.pop_front() {
                let (edge, disk) = &mut self.edges[usize::from(seat)];
                for output in edge.flush(self.now, disk) {
                    match output {
                        Output::Reply { response, .. } => {
                            self.reply = Some(response.expect("it is allowed"))
                        }
                        Output::Send { to, message, .. } => {
                            let (edge, disk) = &mut self.edges[usize::from(to.0)];
                            edge.handle_message(self.now, disk, EdgeId(seat), message);
                            due.push_back(to.0);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    /// What an edge has received, on average.
    fn gossip_bytes(&self) -> u64 {
        self.edges.iter().map(|(edge, _)| edge.status(self.now).gossip_bytes_in).sum::<u64>()
            / u64::from(EDGES)
    }
}
