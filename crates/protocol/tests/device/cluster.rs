//! Edges joined by a perfect network, on a clock that the test moves.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use driftwood_flow::{App, Edit, RelationId, Row, Value};
use driftwood_protocol::{
    Caller, Durability, Edge, EdgeId, Layout, MemoryStorage, Output, Refusal, RelayKeys, Request,
    RequestId, Response, Start, SyncReply, SyncRequest, Tuning, Write,
};
use driftwood_wire::edge::{Envelope, envelope};
use prost::Message;

pub static APP: LazyLock<Arc<App>> = LazyLock::new(|| {
    let more = "
        CREATE TABLE votes (song TEXT PRIMARY KEY, score PN_COUNTER);
        CREATE SET likes (song BIGINT PRIMARY KEY);
        GRANT SELECT, INSERT ON likes TO phone;
        GRANT INSERT ON votes TO phone WITH (max_amount = 100, max_keys = 3);
        GRANT INSERT ON likes TO visitor;
        GRANT INSERT ON votes TO importer;";
    let sql = [include_str!("../../../../examples/pinecrest/app.sql"), more].concat();
    Arc::new(App::from_sql(&sql).unwrap())
});

pub const SECRET: &str = "the cluster's secret";

pub fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

fn may_bring_edits(message: &[u8]) -> bool {
    use envelope::Message::{Answer, Edits, Page, Piece};
    matches!(
        Envelope::decode(&message[1..]).unwrap().message,
        Some(Edits(_) | Answer(_) | Page(_) | Piece(_))
    )
}

#[derive(Default)]
pub struct Cluster {
    pub now_ms: u64,
    /// These edges neither reach nor hear any other. Devices still reach them.
    pub cut_off: BTreeSet<u16>,
    /// These edges reach and hear only each other.
    pub apart: BTreeSet<u16>,
    /// During a partition, each edge's side. Devices reach every side.
    pub sides: BTreeMap<u16, u16>,
    /// These edges do not run, and what is sent to them is lost.
    pub paused: BTreeSet<u16>,
    /// This edge is paused once a turn has left it work to do at once.
    pub pauses_when_due: Option<u16>,
    /// This edge gets no message that is longer than this.
    pub choked: Option<(u16, usize)>,
    /// This edge gets no message that could bring it an edit.
    pub gets_no_edits: Option<u16>,
    /// What becomes of each message that these edges send.
    pub rewriters: BTreeMap<u16, fn(Bytes) -> Vec<Bytes>>,
    edges: Vec<(Edge, MemoryStorage)>,
    tuning: Tuning,
    starts: u128,
    replies: Vec<Result<Response, Refusal>>,
}

impl Cluster {
    pub fn new(size: u16) -> Self {
        Self::running(APP.clone(), size, Tuning::default())
    }

    pub fn running(app: Arc<App>, size: u16, tuning: Tuning) -> Self {
        let mut cluster = Self { tuning, ..Self::default() };
        cluster.edges = (0..size).map(|seat| cluster.empty_edge(size, seat, app.clone())).collect();
        cluster.run(5_000);
        cluster
    }

    pub fn wipe(&mut self, seat: u16) {
        self.wipe_with(seat, APP.clone());
    }

    /// Starts the edge again on an empty disk, with this file.
    pub fn wipe_with(&mut self, seat: u16, app: Arc<App>) {
        self.edges[usize::from(seat)] = self.empty_edge(self.size(), seat, app);
    }

    /// Has the others wait for a silent edge, however long that takes.
    pub fn never_replace(&mut self) {
        let mut charter = driftwood_protocol::Charter::default();
        charter.settings.set_replace_after_s(None);
        for seat in 0..self.size() {
            self.try_ask(seat, Request::Amend(charter.clone().into())).unwrap();
        }
    }

    pub fn size(&self) -> u16 {
        self.edges.len() as u16
    }

    pub fn edge(&self, seat: u16) -> &Edge {
        &self.edges[usize::from(seat)].0
    }

    pub fn disk(&self, seat: u16) -> &MemoryStorage {
        &self.edges[usize::from(seat)].1
    }

    pub fn edge_mut(&mut self, seat: u16) -> &mut Edge {
        &mut self.edges[usize::from(seat)].0
    }

    /// Has the edges that run now give devices no edits to relay, as if there were too many.
    pub fn stop_relaying(&mut self) {
        self.edges.iter_mut().for_each(|(edge, _)| edge.set_relay_keys(&RelayKeys::default()));
    }

    /// Starts the edge again on its own disk.
    pub fn restart(&mut self, seat: u16) {
        self.restart_with(seat, self.edge(seat).replica().app().clone(), self.disk(seat).clone());
    }

    /// Starts the edge again with this file, on a disk that its witness vouches for.
    pub fn restart_with(&mut self, seat: u16, app: Arc<App>, disk: MemoryStorage) {
        self.edges[usize::from(seat)] = self.start(self.size(), seat, app, disk);
    }

    fn empty_edge(&mut self, size: u16, seat: u16, app: Arc<App>) -> (Edge, MemoryStorage) {
        self.start(size, seat, app, MemoryStorage::default())
    }

    fn start(
        &mut self,
        size: u16,
        seat: u16,
        app: Arc<App>,
        mut disk: MemoryStorage,
    ) -> (Edge, MemoryStorage) {
        self.starts += 1;
        let entropy = self.starts * 0x9e37_79b9_7f4a_7c15_f39c_c061;
        let start = Start { vouched: !disk.0.is_empty(), entropy };
        let layout = Layout::for_edges(size);
        let (id, tuning) = (EdgeId(seat), self.tuning);
        let mut edge =
            Edge::open_tuned(app, layout, id, start, tuning, &mut disk, self.now_ms).unwrap();
        edge.set_relay_keys(&RelayKeys::new([SECRET]));
        if size == 1 {
            edge.found(self.now_ms, &mut disk);
        }
        (edge, disk)
    }

    pub fn run(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while self.now_ms < end_ms {
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.now_ms += 50;
        assert!(self.now_ms < 86_400_000, "the test has gone on for a day");
        let mut due: VecDeque<_> = (0..self.edges.len() as u16).collect();
        due.retain(|seat| !self.paused.contains(seat));
        while let Some(seat) = due.pop_front() {
            let (edge, disk) = &mut self.edges[usize::from(seat)];
            let outputs = edge.flush(self.now_ms, disk);
            if self
                .pauses_when_due
                .take_if(|it| *it == seat && edge.next_timer() <= self.now_ms)
                .is_some()
            {
                self.paused.insert(seat);
                due.retain(|it| *it != seat);
            }
            for output in outputs {
                match output {
                    Output::Reply { response, .. } => self.replies.push(response),
                    Output::Send { to, .. } if self.paused.contains(&to.0) => {}
                    Output::Send { to, .. }
                        if self.apart.contains(&seat) != self.apart.contains(&to.0) => {}
                    Output::Send { to, .. } if self.sides.get(&seat) != self.sides.get(&to.0) => {}
                    Output::Send { to, message, .. }
                        if self.choked.is_some_and(|it| it.0 == to.0 && it.1 < message.len()) => {}
                    Output::Send { to, message, .. }
                        if self.gets_no_edits == Some(to.0) && may_bring_edits(&message) => {}
                    Output::Send { to, message, .. }
                        if !self.cut_off.contains(&seat) && !self.cut_off.contains(&to.0) =>
                    {
                        let (edge, disk) = &mut self.edges[usize::from(to.0)];
                        let messages = match self.rewriters.get(&seat) {
                            Some(rewrite) => rewrite(message),
                            None => vec![message],
                        };
                        for message in messages {
                            edge.handle_message(self.now_ms, disk, EdgeId(seat), message);
                        }
                        due.push_back(to.0);
                    }
                    _ => {}
                }
            }
        }
    }

    fn ask(&mut self, seat: u16, request: Request) -> Response {
        self.try_ask(seat, request).expect("an edge refuses nothing that an honest client sends")
    }

    pub fn try_ask(&mut self, seat: u16, request: Request) -> Result<Response, Refusal> {
        self.ask_at_once([(seat, request)]).remove(0)
    }

    /// Hands each request to its edge in the same moment. The replies are in the order of arrival.
    pub fn ask_at_once(
        &mut self,
        requests: impl IntoIterator<Item = (u16, Request)>,
    ) -> Vec<Result<Response, Refusal>> {
        let mut count = 0;
        for (seat, request) in requests {
            let (edge, disk) = &mut self.edges[usize::from(seat)];
            edge.handle_request(self.now_ms, disk, RequestId(self.now_ms), request);
            count += 1;
        }
        while self.replies.len() < count {
            self.tick();
        }
        std::mem::take(&mut self.replies)
    }

    /// Sends `request` as bytes, as a real connection would.
    pub fn sync(&mut self, seat: u16, caller: Caller, request: &SyncRequest) -> SyncReply {
        let bytes = request.encode();
        assert!(bytes.len() <= SyncRequest::BYTES_MAX);
        let mut decoded = SyncRequest::decode(&bytes).unwrap();
        for (decoded, sent) in decoded.saved_under.iter_mut().zip(&request.saved_under) {
            decoded.caller.clone_from(&sent.caller);
        }
        match self.ask(seat, Request::Sync(caller, decoded)) {
            Response::Synced(chunks) => SyncReply::decode(&Bytes::from(chunks.concat())).unwrap(),
            other => panic!("{other:?} answers no sync"),
        }
    }

    /// Adds a campaign with an active contract of its own, or replaces it.
    pub fn set_campaign(&mut self, campaign: i64, cap: i64) {
        let insert = |name, row| Write::Table(Edit::Insert { table: id(name), row });
        let payload = Value::from(&b"payload"[..]);
        let writes = vec![
            insert("contracts", Row::new([campaign.into(), true.into()])),
            insert("campaigns", Row::new([campaign.into(), campaign.into(), cap.into(), payload])),
        ];
        let operator = Caller::new("ops", "operator");
        self.ask(0, Request::Write(operator, writes, Durability::Safe));
        self.run(2_000);
    }

    /// The count that every edge shows once they have all been connected for a while.
    pub fn settled_count(&mut self, campaign: i64) -> u64 {
        self.cut_off.clear();
        self.apart.clear();
        self.run(30_000);
        let level =
            |(edge, _): &(Edge, _)| edge.replica().level(id("impressions"), &campaign.into());
        let counts: BTreeSet<_> = self.edges.iter().map(|edge| level(edge).up).collect();
        assert_eq!(counts.len(), 1, "the edges disagree: {counts:?}");
        counts.into_iter().sum()
    }

    /// How many writers the ledgers of `seat` have a mark for.
    pub fn marks(&self, seat: u16) -> usize {
        let status = self.edges[usize::from(seat)].0.status(self.now_ms);
        status.ledgers.iter().map(|ledger| ledger.writers).sum()
    }
}
