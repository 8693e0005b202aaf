//! What the shell counts. The core's own figures join them at each scrape.

use std::{sync::Arc, time::Duration};

use prometheus_client::{
    encoding::{EncodeLabelSet, text::encode},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{
    api::{Digest, EdgeStatus, LedgerStatus, WebhookStatus},
    sdk_counts::SdkCounts,
    socket::WireBytes,
};

/// One edge's counters.
pub(crate) struct Metrics {
    pub client_wire: WireBytes,
    pub client_connections: Gauge,
    pub evicted_connections: Counter,
    pub slow_readers: Gauge,
    pub packs_made: Counter,
    pub pack_failures: Counter,
    pub pack_kept_bytes: Gauge,
    pub pack_sent_bytes: Counter,
    pub link_wire: WireBytes,
    /// The part of `link_wire` that is not gossip.
    pub link_batches: WireBytes,
    pub turned_away_connections: Counter,
    pub dropped_messages: Counter,
    pub group_seconds: Histogram,
    pub group_events: Histogram,
    pub disk_failures: Counter,
    pub sdks: SdkCounts,
    requests: Family<Outcome, Counter>,
    request_seconds: Family<Route, Histogram, fn() -> Histogram>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Route {
    route: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Outcome {
    route: String,
    status: u16,
}

impl Metrics {
    pub fn new() -> Arc<Self> {
        let seconds = || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        Arc::new(Self {
            client_wire: WireBytes::default(),
            client_connections: Gauge::default(),
            evicted_connections: Counter::default(),
            slow_readers: Gauge::default(),
            packs_made: Counter::default(),
            pack_failures: Counter::default(),
            pack_kept_bytes: Gauge::default(),
            pack_sent_bytes: Counter::default(),
            link_wire: WireBytes::default(),
            link_batches: WireBytes::default(),
            turned_away_connections: Counter::default(),
            dropped_messages: Counter::default(),
            group_seconds: seconds(),
            group_events: Histogram::new(exponential_buckets(1.0, 2.0, 10)),
            disk_failures: Counter::default(),
            sdks: SdkCounts::new(),
            requests: Family::default(),
            request_seconds: Family::new_with_constructor(seconds),
        })
    }

    /// `route` must be a route's pattern, never a client's text: each gets a series.
    pub fn count_request(&self, route: &str, status: u16, wait: Duration) {
        self.requests.get_or_create(&Outcome { route: route.to_owned(), status }).inc();
        let route = Route { route: route.to_owned() };
        self.request_seconds.get_or_create(&route).observe(wait.as_secs_f64());
    }

    /// How many requests to `route` have succeeded.
    pub fn answered(&self, route: &str) -> u64 {
        self.requests.get_or_create(&Outcome { route: route.to_owned(), status: 200 }).get()
    }

    /// The OpenMetrics text of a scrape.
    pub fn render(&self, status: &EdgeStatus, digests: &[Digest]) -> String {
        let mut registry = Registry::with_prefix("driftwood");
        self.register(&mut registry);
        register_status(&mut registry, status);

        register_relations(&mut registry, digests);

        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any text");
        text
    }

    fn register(&self, registry: &mut Registry) {
        for (name, what, wire) in [
            ("client", "Wire bytes of clients", &self.client_wire),
            ("link", "Wire bytes of other edges", &self.link_wire),
            ("link_batch", "The part of the links' bytes that is not gossip", &self.link_batches),
        ] {
            registry.register(format!("{name}_received_bytes"), what, wire.received.clone());
            registry.register(format!("{name}_sent_bytes"), what, wire.sent.clone());
        }
        macro_rules! register {
            ($($field:ident: $help:literal,)*) => {
                $(registry.register(stringify!($field), $help, self.$field.clone());)*
            };
        }
        register! {
            requests: "HTTP requests answered",
            request_seconds: "From a request's headers to its reply's",
            client_connections: "Clients' open connections",
            evicted_connections: "Idle, unknown or slow connections closed to make room",
            slow_readers: "Connections on which a reply waits for the client to read",
            packs_made: "Packs that the core has put out",
            pack_failures: "Packs that could not be written to the disk",
            pack_kept_bytes: "The size of the packs that can be fetched",
            pack_sent_bytes: "The part of the clients' bytes that is packs",
            turned_away_connections: "Connections closed before their handshake, as the edge was overloaded",
            dropped_messages: "Messages dropped because their link was down or full",
            group_seconds: "Time to handle and commit one group of events",
            group_events: "Events in one group",
            disk_failures: "Commits that failed",
        }
    }
}

fn register_relations(registry: &mut Registry, digests: &[Digest]) {
    let [sizes, hashes] = [(); 2].map(|()| Family::<[(&str, String); 1], Gauge>::default());
    for Digest { name, rows, digest } in digests {
        let label = [("relation", name.clone())];
        sizes.get_or_create(&label).set(rows.cast_signed());
        // As many bits as Prometheus keeps exactly.
        hashes.get_or_create(&label).set(i64::from_str_radix(&digest[..13], 16).unwrap_or(0));
    }
    registry.register("rows", "Rows in each variable and view", sizes);
    registry.register("digest", "Equal at edges that show the same rows", hashes);
}

fn register_status(registry: &mut Registry, status: &EdgeStatus) {
    let by_sdk = Family::<[(&str, String); 1], Gauge>::default();
    for (sdk, count) in &status.devices_by_sdk {
        by_sdk.get_or_create(&[("sdk", sdk.clone())]).set(count.devices() as i64);
    }
    registry.register(
        "devices",
        "Devices that have synced in the last day, by SDK version",
        by_sdk,
    );
    let writers = status.ledgers.iter().map(|ledger| ledger.writers).sum();
    let unfolded = status.ledgers.iter().map(|ledger| ledger.unfolded_batches).sum();
    for (name, help, value) in [
        ("caught_up", "1 once the edge answers reads", status.caught_up.into()),
        (
            "current",
            "1 while it calls pages and lists current",
            status.not_current.is_none().into(),
        ),
        ("disk_ok", "0 while commits fail", status.disk_error.is_none().into()),
        ("linked_edges", "Edges gossiped with that answer", status.linked.len()),
        ("silent_edges", "Edges gossiped with that do not answer", status.silent.len()),
        ("overdue_edges", "Neighbours silent for all of replace-after", status.overdue.len()),
        ("away_edges", "Silent edges whose ledgers have gone to others", status.away.len()),
        ("repairs_waiting", "Things that repairs wait for", status.repairs_await.len()),
        (
            "restore_unfinished",
            "1 while folded batches are logged",
            status.restore_unfinished.into(),
        ),
        ("ledger_writers", "Writers with a mark in the ledgers kept here", writers),
        ("unfolded_batches", "Batches that some keeper may still lack", unfolded),
        ("carried_batches", "Batches held for other ledgers", status.carried_batches),
        ("stray_batches", "Batches held for ledgers that do not exist", status.stray_batches),
        ("suspended_views", "Views that have outgrown their room", status.large_joins.len()),
        ("unsafe_batches", "Batches on no other edge's disk", status.unsafe_batches),
        ("unsafe_edits", "Edits on no other edge's disk", status.unsafe_edits),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    register_ledgers(registry, &status.ledgers);
    register_webhooks(registry, &status.webhooks);
    for (name, help, total) in [
        ("edits_seen", "Edits of tables merged since the cluster began", status.progress.edits),
        ("updates_seen", "The sum of all counters, and sets' changes", status.progress.updates),
        ("export_waiting_updates", "Updates that wait for the exporter", status.export.updates),
        ("export_waiting_bytes", "The room that they take on disk", status.export.bytes),
        (
            "export_waited_seconds",
            "How long the oldest has waited, at least",
            status.export.waited_s,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(total as f64));
    }
    if let Some(date) =
        status.agreed_date.as_ref().and_then(|it| it.parse::<driftwood_flow::Date>().ok())
    {
        let help = "How far its clock is past the date by which days close";
        let days = (status.clock_s / (24 * 60 * 60)).cast_signed() - date.days();
        registry.register("days_past_agreed_date", help, ConstGauge::new(days));
    }
    if let Some(process) = status.process {
        let cpu_s = ConstCounter::new(process.cpu_ms as f64 / 1e3);
        registry.register("cpu_seconds", "User and system time of the process", cpu_s);
        let memory_bytes = ConstGauge::new(process.memory_bytes.cast_signed());
        registry.register("memory_bytes", "Resident memory of the process", memory_bytes);
    }
    if let Some(limit) = crate::process::memory_limit_bytes() {
        let help = "The memory of the machine, or of the edge's cgroup if that is less";
        registry.register("memory_limit_bytes", help, ConstGauge::new(limit.cast_signed()));
    }
    let events = Family::<[(&str, String); 1], Counter>::default();
    // An alert on its first rise needs it to exist before.
    drop(events.get_or_create(&[("event", "writers_forked".into())]));
    for (name, count) in &status.events {
        events.get_or_create(&[("event", name.clone())]).inc_by(*count);
    }
    registry.register("events", "Notable things that happened in the protocol", events);
}

/// Taken over all the webhooks that the edge sends, so they are 0 where it sends none.
fn register_webhooks(registry: &mut Registry, webhooks: &[WebhookStatus]) {
    let waiting = webhooks.iter().map(|it| it.waiting).sum();
    let waited_s = webhooks.iter().map(|it| it.waited_s).max().unwrap_or(0);
    let blocked = webhooks.iter().filter(|it| it.blocked_by.is_some()).count() as u64;
    for (name, help, value) in [
        ("webhook_waiting_events", "Events that their receivers have yet to take", waiting),
        ("webhook_waited_seconds", "How long the oldest has waited", waited_s),
        ("webhook_blocked", "Webhooks whose new rows are not recorded", blocked),
    ] {
        registry.register(name, help, ConstGauge::new(value.cast_signed()));
    }
}

/// A series for each ledger that the edge keeps.
fn register_ledgers(registry: &mut Registry, ledgers: &[LedgerStatus]) {
    let mut gauge = |name: &str, help: &str, value: fn(&LedgerStatus) -> usize| {
        let series = Family::<[(&str, u16); 1], Gauge>::default();
        for ledger in ledgers {
            series.get_or_create(&[("ledger", ledger.ledger)]).set(value(ledger) as i64);
        }
        registry.register(format!("ledger_{name}"), help, series);
    };
    gauge("silent_keepers", "Other keepers that do not answer", |it| it.silent.len());
    gauge("behind_keepers", "Keepers that lack what was folded without them", |it| it.behind.len());
    gauge("recovering", "1 while this keeper's own copy is in doubt", |it| {
        (!it.awaited.is_empty() || it.copying_export).into()
    });
    gauge("folding", "0 while batches can only pile up", |it| it.folding.into());
    gauge("unfolded_bytes", "About the size of the batches held whole", |it| it.unfolded_bytes);
    gauge("early_batches", "Runs of batches that are counted ahead of a missing one", |it| {
        it.early_batches
    });
    gauge("uncounted", "Published totals that this keeper has not counted", |it| {
        it.uncounted as usize
    });
    gauge("lost", "How much totals that have outlived their writes hide", |it| it.lost as usize);
    gauge("pact", "1 while it folds without a keeper", |it| it.left_out.is_some().into());
    gauge("destroyed", "1 if all its disks were lost, until it is sealed", |it| {
        it.destroyed.into()
    });
    gauge("sealed", "1 once it is sealed", |it| it.sealed.into());
}
