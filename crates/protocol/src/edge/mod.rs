//! An edge server, without its sockets, its clock or its database.
//!
//! One impression comes in through [`clients`], is counted by a [`ledger`], climbs the [`tree`],
//! and raises the [`views`] of the replicas that [`edits`] keeps, which go back to the devices.
//! [`turn`] has the order in which that happens, and [`dispatch`] takes what other edges say.

mod amendments;
mod assumed_file;
mod catch_up;
mod clients;
mod currency;
mod days;
mod disk_incarnations;
mod dispatch;
mod durability;
mod early;
mod edits;
mod gather;
mod handover;
mod hellos;
mod holdings;
mod identity;
mod incarnation_history;
mod lag;
mod ledger;
mod links;
mod message;
mod outage;
mod outdated;
mod own_adds;
mod put_off;
mod quorum;
mod read_token;
mod repair;
mod request;
mod restoring;
mod roll_call;
mod shedding;
mod spool;
mod state;
mod status;
mod tree;
mod tuning;
mod turn;
mod views;
mod waiting;
mod wire;

use std::{collections::BTreeMap, sync::Arc};

use amendments::Amendments;
use catch_up::CatchUp;
use clients::{Clients, Unjudged};
use currency::Currency;
pub use currency::Staleness;
use driftwood_flow::{
    App, Changes, Claims, Definition, Key, LargeJoin, RelationId, Replica, SliceHold, SliceWatch,
};
use driftwood_lattice::{Lane, Lattice};
use early::Early;
use edits::Edits;
pub use edits::{SnapshotEdits, stored_edits};
use handover::Recipients;
pub use holdings::Holdings;
use identity::Identity;
use incarnation_history::IncarnationHistory;
use lag::Lag;
use ledger::Ledgers;
pub(crate) use ledger::parse_batch_key;
pub use ledger::{CellInDoubt, Doubts, StoredForm, StoredRun, stored_runs};
use links::{Links, Neighbours, Silences, Ties};
use message::Message;
pub use outage::Outage;
use own_adds::OwnAdds;
use put_off::PutOff;
use quorum::Quorum;
pub use read_token::ReadToken;
pub use repair::RepairWait;
use repair::Repairs;
pub use request::{Caller, Durability, Output, Request, RequestId, Response, Stamp, Write};
pub use restoring::{Salvage, Stranded, copy_ledger};
use roll_call::RollCall;
use shedding::Shedding;
use state::State;
pub use status::{LedgerStatus, Status};
pub(crate) use tree::{Entries, Node};
use tree::{Reports, Tree};
pub use tuning::Tuning;
use views::Views;
use waiting::Waiting;

use crate::{Cell, Charter, EdgeId, OpenError, Refusal, RelayKeys, Start, Storage, cell::mix};

/// Milliseconds on a clock that never goes back. Nothing that is right depends on it.
pub type Millis = u64;

/// One edge's state and behaviour.
///
/// Its shell repeats: hand it a group of messages and requests, [`flush`](Self::flush), commit the
/// storage transaction, and *only then* act on the outputs and serve reads. So nothing is ever
/// shown or promised that is not on disk. If the commit fails, the shell drops the outputs and the
/// edge, and opens it again.
pub struct Edge {
    identity: Identity,
    state: State,
    links: Links,
    neighbours: Neighbours,
    silences: Silences,
    clocks: days::Clocks,
    reports: Reports,
    catch_up: CatchUp,
    early: Early,
    put_off: PutOff,
    waiting: Waiting,
    lag: Lag,
    shedding: Shedding,
    currency: Currency,
    outage: Outage,
    clients: Clients,
    recipients: Recipients,
    repairs: Repairs,
    spool_waits: spool::Waits,
    tuning: Tuning,
    counts: Counts,
    /// The cluster has been restored from a backup, and this disk is from before that.
    is_outlived: bool,
    opened_at: Millis,
    hello_at: Millis,
    next_timer: Millis,
    /// How long the next message has waited in the shell.
    next_waited_ms: Millis,
}

#[derive(Default)]
struct Counts {
    events: BTreeMap<&'static str, u64>,
    batch_bytes_in: u64,
    gossip_bytes_in: u64,
}

/// The world, as the state of an edge see it during one call.
struct Io<'a> {
    now: Millis,
    disk: &'a mut dyn Storage,
    links: &'a mut Links,
    counts: &'a mut Counts,
}

impl Io<'_> {
    fn send(&mut self, to: EdgeId, message: Message) {
        self.links.send(to, message, self.now);
    }

    /// Counts an event, for metrics, and for simulations to show that they reached it.
    fn note(&mut self, event: &'static str) {
        *self.counts.events.entry(event).or_default() += 1;
    }
}

impl Edge {
    /// Starts an edge from what is on `disk`, which may be nothing. A commit must follow.
    ///
    /// `charter`, or a bare layout, is merged with the one on the disk. It must have this edge's
    /// seat, but may be old. `app` must come from SQL. It counts only until the edge knows the
    /// cluster's SQL files, from `charter` or a peer, and may be any version that the cluster has had.
    pub fn open(
        app: Arc<App>,
        charter: impl Into<Charter>,
        id: EdgeId,
        start: Start,
        disk: &mut dyn Storage,
        now: Millis,
    ) -> Result<Self, OpenError> {
        Self::open_tuned(app, charter, id, start, Tuning::default(), disk, now)
    }

    /// As [`Self::open`], with other sizes.
    pub fn open_tuned(
        app: Arc<App>,
        charter: impl Into<Charter>,
        id: EdgeId,
        start: Start,
        tuning: Tuning,
        disk: &mut dyn Storage,
        now: Millis,
    ) -> Result<Self, OpenError> {
        let mut given: Charter = charter.into();
        let amendments = Amendments::open(&app, &given, disk)?;
        let stored = amendments.charter.clone();
        if !stored.versions.admits(&given.versions) {
            given.versions = Default::default();
        }
        let (identity, vouched) = Identity::open(&stored.joined(&given), id, start, disk)?;
        // The disk is read as it was written, and only then brought up to what was given.
        let layout = stored.layout.clone();
        layout.stage(id).ok_or(OpenError::Damaged("charter"))?;
        let (run, secret) =
            (mix(start.entropy as u64, (start.entropy >> 64) as u64), start.entropy as u64);
        let (mut links, mut counts) =
            (Links::new(run, stored.era(), tuning.piece_bytes), Counts::default());
        links.ties = Ties::open(disk)?;
        let vocabulary = Arc::new(stored.versions.vocabulary());
        let is_alone = layout.is_alone(id) && !identity.catching_up;
        let mut edits = Edits::open(&amendments, &vocabulary, run, is_alone, tuning, disk)?;
        let mut cells = tree::Cells::new(vocabulary, secret);
        cells.set_date(stored.date);
        let mut tree = Tree::open(cells, &layout, id, tuning, disk)?;
        let neighbours = Neighbours::new(&layout, &tree.shape, id);
        let io = &mut Io { now, disk, links: &mut links, counts: &mut counts };
        let mut ledgers = Ledgers::open(id, &stored, vouched, is_alone, tuning, &mut tree, io)?;
        ledgers.honour(&stored.seals, &mut tree, io);
        let roll_call = RollCall::open(&identity, &stored, io.disk)?;
        let quorum = Quorum::open(vouched, &neighbours, io.disk)?;
        let incarnation_history = IncarnationHistory::open(run, io.disk)?;
        let (own_adds, mut views) = (OwnAdds::default(), Views::new(tuning, now));
        views.step(&mut edits, &mut ledgers, &mut tree, now);
        let mut state = State {
            unjudged: Unjudged::open(disk)?,
            ledgers,
            tree,
            own_adds,
            views,
            edits,
            amendments,
            roll_call,
            quorum,
            is_date_confirmed: false,
            unix_ms: None,
            incarnation_history,
        };
        state.incarnation_history.begin_at(state.extent());
        let mut edge = Self {
            identity,
            state,
            links,
            neighbours,
            silences: Silences::default(),
            clocks: days::Clocks::open(disk),
            reports: Reports::default(),
            catch_up: CatchUp::default(),
            early: Early::default(),
            put_off: PutOff::default(),
            waiting: Waiting::default(),
            lag: Lag::new(now),
            shedding: Shedding::default(),
            currency: Currency::default(),
            outage: Outage::default(),
            clients: Clients::open(disk, now)?,
            recipients: Recipients::default(),
            repairs: Repairs::default(),
            spool_waits: spool::Waits::default(),
            tuning,
            counts,
            is_outlived: false,
            opened_at: now,
            hello_at: now,
            next_timer: now,
            next_waited_ms: 0,
        };
        edge.repairs.begin_era(now);
        edge.take_charter(&given, now, disk);
        // That is how a lone edge gets another address. No other edge could tell it anything.
        if edge.identity.has_only_moved && edge.is_unfounded() {
            edge.found(now, disk);
        }
        Ok(edge)
    }

    /// Uses `keys` for the edits that devices relay. It has none until this is called.
    pub fn set_relay_keys(&mut self, keys: &RelayKeys) {
        self.state.edits.unsettled.set_keys(keys);
    }

    /// Takes a client's request. Exactly one [`Output::Reply`] follows, within 1.5 s.
    pub fn handle_request(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        id: RequestId,
        request: Request,
    ) {
        self.state.edits.merge_logged();
        let request = match request {
            Request::Under(app, request) if app == self.replica().app().digest() => *request,
            request => request,
        };
        let response = match &request {
            Request::Under(..) => Some(Err(Refusal::Outdated)),
            _ if self.is_replaced() => Some(Err(Refusal::Departed)),
            Request::Amend(charter) => Some(self.take_amendment(charter, now, disk)),
            &Request::Seal { ledger, anyway } => Some(self.seal(ledger, anyway, now, disk)),
            Request::Drain(request) => Some(Ok(Response::Drained(self.drain(request, now, disk)))),
            &Request::ConfirmDate(date) => {
                self.confirm_date(date);
                Some(Ok(Response::Amended(self.testify().into())))
            }
            Request::StopWaiting => Some(self.stop_waiting(disk)),
            _ if self.is_retired() => Some(Err(Refusal::Departed)),
            Request::Sync(_, sync) if !sync.downloads.is_empty() => self.turn_away(now).map(Err),
            _ => None,
        };
        if let Some(response) = response {
            return self.clients.settle(id, response, now);
        }
        if let Request::Sync(caller, sync) = &request
            && !sync.relay.edits.is_empty()
            && self.clients.may_relay(caller, now)
        {
            self.take_relayed_files(&sync.relay.edits, now, disk);
        }
        if let Request::Commit(stamp, _) = &request
            && clients::lacks_file(stamp, &self.state)
        {
            self.take_relayed_files(&stamp.origin.files, now, disk);
        }
        self.state.unjudged.is_holding = self.holds_uploads();
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        self.clients.accept(id, request, &mut self.identity, &self.catch_up, &mut self.state, io);
    }

    /// Whether reads may be older than some that this edge gave before it lost its disk.
    pub fn is_catching_up(&self) -> bool {
        self.identity.catching_up
    }

    /// Whether it may catch up without `edge`, which a pact or its predecessor has left out.
    pub fn may_catch_up_without(&self, edge: EdgeId) -> bool {
        self.catch_up.is_left_out(edge, &self.neighbours, &self.state.ledgers)
    }

    /// Edges in one epoch have heard of the same disks in every seat.
    pub fn epoch(&self) -> crate::Epoch {
        self.state.roll_call.epoch()
    }

    /// The cluster's settings, as far as this edge knows them. It is another `Arc` after each change.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.state.amendments.charter
    }

    /// Has the next flush bring [`Self::replica`] up to date. Under load it otherwise lags by 0.8 s.
    pub fn refresh(&mut self) {
        self.state.views.refresh_for_reader();
    }

    /// As [`Self::refresh`], but only for a read of `relation`, under `key` or as a whole. For a table,
    /// or one key of a counter, that costs next to nothing.
    pub fn refresh_rows(&mut self, relation: RelationId, key: Option<&Key>) {
        // A set's number of rows can change with no new key.
        let kind = self.replica().app().get(relation).and_then(|it| it.tally_kind());
        match self.cells_read(relation, key).filter(|_| !kind.is_some_and(|it| it.is_set())) {
            Some(cells) => self.state.views.refresh_cells(cells, &self.state.tree),
            None => self.refresh(),
        }
    }

    /// The variables and views, to be read between a commit and the next message or request.
    pub fn replica(&self) -> &Replica {
        &self.state.edits.latest
    }

    /// The application by which devices are served: the latest version that a second disk has.
    pub fn app_for_devices(&self) -> &Arc<App> {
        &self.state.amendments.safe_version.app
    }

    /// What devices are sent. For checks only.
    pub fn replica_for_devices(&self) -> &Replica {
        self.state.edits.safe.replica()
    }

    /// Has [`Output::Changed`] include `relation` from now on.
    pub fn watch(&mut self, relation: RelationId) {
        self.state.edits.latest.watch(relation);
    }

    /// See [`Replica::want_index`].
    pub fn want_index(&mut self, relation: RelationId) -> bool {
        self.state.edits.latest.want_index(relation)
    }

    /// See [`Replica::index_more`].
    pub fn index_more(&mut self, rows_max: usize) -> bool {
        self.state.edits.latest.index_more(rows_max)
    }

    /// See [`Replica::open_for`].
    pub fn open_for(
        &mut self,
        claims: &Claims,
        relation: RelationId,
    ) -> Result<(), Box<LargeJoin>> {
        self.state.edits.latest.open_for(claims, relation)
    }

    /// See [`Replica::watch_slice`].
    pub fn watch_slice(&mut self, claims: &Claims, view: RelationId) -> Option<SliceWatch> {
        self.state.edits.latest.watch_slice(claims, view)
    }

    /// See [`Replica::hold_slice`].
    pub fn hold_slice(&mut self, claims: &Claims, view: RelationId) -> Option<SliceHold> {
        self.state.edits.latest.hold_slice(claims, view)
    }

    /// See [`Replica::take_slice_changes`].
    pub fn take_slice_changes(&mut self, claims: &Claims, view: RelationId) -> Option<Changes> {
        self.state.edits.latest.take_slice_changes(claims, view)
    }

    /// Undoes [`Self::watch`].
    pub fn unwatch(&mut self, relation: RelationId) {
        self.state.edits.latest.unwatch(relation);
    }

    /// A token for a read of `relation` made now, under `key` or as a whole, that also stands for
    /// the token that the client had [`reached`](Request::Reach).
    pub fn read_token(
        &mut self,
        reached: Option<&ReadToken>,
        relation: RelationId,
        key: Option<&Key>,
    ) -> ReadToken {
        let cells = self.cells_read(relation, key);
        let token = reached.cloned().unwrap_or_default();
        clients::reach::extend(
            token,
            cells.as_deref(),
            &self.identity,
            &mut self.state,
            &self.links,
        )
    }

    /// The cells that a read of `relation` depends on, under `key` or as a whole. `None` if it may be any.
    fn cells_read(&self, relation: RelationId, key: Option<&Key>) -> Option<Vec<Cell>> {
        let app = self.replica().app();
        match (&app.get(relation)?.definition, key) {
            (Definition::Tally(_), Some(key)) if app[relation].accepts_key(key) => {
                let cell = |lane| Cell { tally: relation, lane, key: key.clone() };
                Some(vec![cell(Lane::Up), cell(Lane::Down)])
            }
            _ if app.variables_of(relation).iter().all(|&v| app[v].tally_kind().is_none()) => {
                Some(Vec::new())
            }
            _ => None,
        }
    }

    /// The token of a commit: one that stands for the `earlier` that it was given, and for its `own` write.
    pub fn join_commit_tokens(
        &mut self,
        earlier: ReadToken,
        own: &ReadToken,
        durability: Durability,
    ) -> ReadToken {
        let token = self.join_read_tokens(earlier, own);
        // A safe write shows here, so this edge's own edits and totals stand for it.
        if durability == Durability::Safe {
            return token;
        }
        let counted = own.more.alternatives.counted.as_ref().map(|it| it.0.into());
        let mut token =
            clients::reach::add_unshown(token, &own.seen, &own.levels, counted, &self.state);
        token.more.batch = own.more.batch;
        token
    }

    /// One token that stands for two, both of which this edge has [`reached`](Request::Reach).
    pub fn join_read_tokens(&mut self, mut first: ReadToken, second: &ReadToken) -> ReadToken {
        first.add_up(second);
        let is_listed = second.totals.is_none() && second.more.batch.is_none();
        let cells = is_listed.then(|| Vec::from_iter(second.levels.keys().cloned()));
        clients::reach::extend(
            first,
            cells.as_deref(),
            &self.identity,
            &mut self.state,
            &self.links,
        )
    }
}
