//! The client, and its failover. It holds one connection, however large the cluster is.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    thread,
    time::{Duration, Instant},
};

use driftwood_api::Credentials;
use rand::seq::IteratorRandom;

use crate::{
    Error, Profile,
    api::{
        AmendQuery, Charter, DateConfirmation, Digests, Doubts, EdgeStatus, ErrorCode,
        ExportSource, Health, Schema, SealRequest, Testimony, Webhook, WebhookId,
    },
    endpoint::Endpoint,
    tokens::Tokens,
};

/// How many edges are tried between two pauses, and before giving up: a ledger's worth.
pub(crate) const EDGES_PER_ROUND: usize = 3;
/// Once this many edges have refused the token or the size, the round in which they did is the last.
const REFUSALS_BELIEVED: usize = 2;
const PAUSE_MS: std::ops::Range<u64> = 100..400;

/// One caller's conversation with a cluster.
pub struct Client {
    profile: Profile,
    seat: usize,
    may_move: bool,
    pub(crate) patience: Duration,
    pub(crate) insists_on_safe: bool,
    pub(crate) insists_on_current: bool,
    pub(crate) endpoint: Endpoint,
    pub(crate) tokens: Tokens,
}

impl Client {
    /// A client that starts at a random edge of the profile. Needs no network yet.
    pub fn new(profile: &Profile) -> Result<Self, Error> {
        Self::starting_at(profile, profile.seats().choose(&mut rand::rng()).unwrap_or(0))
    }

    /// A client that starts at the edge in `seat`, and moves on if that fails.
    pub fn starting_at(profile: &Profile, seat: usize) -> Result<Self, Error> {
        let is_retired = profile.edges.get(seat).is_some_and(String::is_empty);
        let seat = if is_retired { seat_after(profile, seat) } else { seat };
        Ok(Self { may_move: true, ..Self::only_at(profile, seat)? })
    }

    /// A client that asks only the edge in `seat`.
    pub fn only_at(profile: &Profile, seat: usize) -> Result<Self, Error> {
        Ok(Self {
            endpoint: Endpoint::new(profile, seat)?,
            profile: profile.clone(),
            seat,
            may_move: false,
            patience: Duration::from_secs(30),
            insists_on_safe: false,
            insists_on_current: false,
            tokens: Tokens::default(),
        })
    }

    /// A client with this one's read tokens, for a request beside this one's. It asks only the present edge, once.
    pub fn aside(&self) -> Self {
        let Self { profile, endpoint, tokens, .. } = self;
        let (profile, endpoint, tokens) = (profile.clone(), endpoint.clone(), tokens.clone());
        Self { profile, endpoint, tokens, may_move: false, patience: Duration::ZERO, ..*self }
    }

    /// Sets for how long a request is tried again: 30 s unless set.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Has a write wait to be safe for all of the client's patience, and not only for the 1.5 s
    /// that an edge waits. A cut-off edge then takes that long to say `Saved`.
    pub fn insisting_on_safe(self) -> Self {
        Self { insists_on_safe: true, ..self }
    }

    /// Takes a page that is not current for a refusal, and so asks another edge.
    pub fn insisting_on_current(self) -> Self {
        Self { insists_on_current: true, ..self }
    }

    /// Has reads start at or above a read token that came from elsewhere.
    pub fn with_read_token(self, token: String) -> Self {
        Self { tokens: Tokens::starting_from(token), ..self }
    }

    /// A token for all that this client has read and written, once an edge has reached it.
    pub fn read_token(&mut self) -> Result<String, Error> {
        self.retrying(|client| client.tokens.reached_by(&client.endpoint))
    }

    /// The same, with no second try. `None` if the present edge cannot join the tokens.
    pub fn read_token_at_hand(&mut self) -> Option<String> {
        self.tokens.for_read(&self.endpoint).ok().flatten()
    }

    /// Whether there is anything that its reads must not go back from.
    pub fn has_read_tokens(&self) -> bool {
        !self.tokens.is_empty()
    }

    /// Lets reads go backward. A token that stands for many counts can be checked only with the
    /// edge that gave it, so this is the way on if that edge is gone.
    pub fn forget_read_tokens(&mut self) {
        self.tokens = Tokens::default();
    }

    /// The seat of the edge that is asked next. After a success, the one that answered.
    pub fn seat(&self) -> usize {
        self.seat
    }

    /// Succeeds once an edge has caught up and takes writes.
    pub fn ready(&mut self) -> Result<Health, Error> {
        self.retrying(|client| client.endpoint.get("/ready"))
    }

    /// The variables and views that the caller may use.
    pub fn schema(&mut self) -> Result<Schema, Error> {
        self.retrying(|client| client.endpoint.get("/v1/schema"))
    }

    /// A digest of all that the caller may read; with `stale`, even at an edge that is catching up.
    pub fn digests(&mut self, stale: bool) -> Result<Digests, Error> {
        self.retrying(|client| {
            if !stale && client.has_read_tokens() {
                client.tokens.reached_by(&client.endpoint)?;
            }
            client.endpoint.get(&format!("/v1/digests?stale={stale}"))
        })
    }

    /// How an edge is doing. Needs the role `operator`.
    pub fn status(&mut self) -> Result<EdgeStatus, Error> {
        self.retrying(|client| client.endpoint.get("/v1/status"))
    }

    /// The cluster's settings, as one edge knows them. Needs the role `operator`.
    pub fn charter(&mut self) -> Result<Charter, Error> {
        self.retrying(|client| client.endpoint.get("/v1/charter"))
    }

    /// Merges `charter` into one edge's, from where it spreads. Needs the role `administrator`.
    pub fn amend(&mut self, charter: &Charter) -> Result<Testimony, Error> {
        self.amend_with(charter, AmendQuery::default())
    }

    /// The same as [`Self::amend`], but by force, or as a trial.
    pub fn amend_with(&mut self, charter: &Charter, query: AmendQuery) -> Result<Testimony, Error> {
        let path = format!("/v1/charter?force={}&dry_run={}", query.force, query.dry_run);
        self.retrying(|client| client.endpoint.post(&path, charter))
    }

    /// Every webhook, by id. Needs the role `administrator`.
    pub fn webhooks(&mut self) -> Result<BTreeMap<String, Webhook>, Error> {
        self.retrying(|client| client.endpoint.get("/v1/webhooks"))
    }

    /// Adds a webhook, unless the very same is there. Needs the role `administrator`.
    pub fn add_webhook(&mut self, webhook: &Webhook) -> Result<WebhookId, Error> {
        self.retrying(|client| client.endpoint.post("/v1/webhooks", webhook))
    }

    /// Removes a webhook, with the events that wait for it. Needs the role `administrator`.
    pub fn remove_webhook(&mut self, id: &WebhookId) -> Result<(), Error> {
        self.retrying(|client| client.endpoint.post("/v1/webhooks/remove", id).map(|_: Health| ()))
    }

    /// Seals a ledger that the edge keeps. Needs the role `administrator`.
    pub fn seal(&mut self, request: SealRequest) -> Result<Testimony, Error> {
        self.retrying(|client| client.endpoint.post("/v1/ledgers/seal", &request))
    }

    /// All that is in doubt in a sealed ledger that the edge keeps. Needs the role `operator`.
    pub fn doubts(&mut self, ledger: u16) -> Result<Doubts, Error> {
        let path = format!("/v1/ledgers/doubts?ledger={ledger}");
        let mut doubts: Doubts = self.retrying(|client| client.endpoint.get(&path))?;
        while let Some(after) = doubts.next.take() {
            let page: Doubts =
                self.retrying(|it| it.endpoint.get(&format!("{path}&after={after}")))?;
            doubts.writers.extend(page.writers);
            doubts.next = page.next;
        }
        Ok(doubts)
    }

    /// The edges that an exporter must drain, and their SQL files. Needs the right to export.
    pub fn export_source(&mut self) -> Result<ExportSource, Error> {
        self.retrying(|client| client.endpoint.get("/v1/export"))
    }

    /// Sends an encoded `DrainRequest` to the edge that is asked next, and returns its encoded `Page`.
    /// Needs the right to export.
    pub fn drain(&mut self, request: &[u8]) -> Result<Vec<u8>, Error> {
        self.endpoint.post_bytes("/v1/export", request)
    }

    /// Sends an encoded `RowsRequest`, and returns the encoded `RowsPage`. Needs the right to export.
    pub fn export_rows(&mut self, request: &[u8]) -> Result<Vec<u8>, Error> {
        self.retrying(|client| client.endpoint.post_bytes("/v1/export/rows", request))
    }

    /// The encoded `Holdings` of the edge that is asked next: all, or with batches only from `among`, unless
    /// that is empty. Needs the role `administrator`.
    pub fn holdings(&mut self, among: &[u8]) -> Result<Vec<u8>, Error> {
        self.retrying(|client| client.endpoint.post_bytes("/v1/backup/holdings", among))
    }

    /// A snapshot of the database of the edge that is asked next. Needs the role `administrator`.
    pub fn snapshot(&mut self) -> Result<Box<dyn Read + Send>, Error> {
        self.endpoint.stream("/v1/backup", Vec::new())
    }

    /// Writes such a snapshot to `sink`. After a break it goes on where it was, for as long as the
    /// edge comes back within the client's patience and has not started again.
    pub fn copy_snapshot(&mut self, sink: &mut impl io::Write) -> io::Result<()> {
        let (name, mut offset) = (rand::random::<u64>().to_string(), 0);
        let (mut chunk, mut moved_at) = (vec![0; 64 << 10], Instant::now());
        loop {
            let query = [("name", &*name), ("offset", &offset.to_string())];
            let error = match self.endpoint.stream("/v1/backup", query.into()) {
                Ok(mut body) => loop {
                    match body.read(&mut chunk) {
                        Ok(0) => return Ok(()),
                        Ok(bytes) => {
                            sink.write_all(&chunk[..bytes])?;
                            (offset, moved_at) = (offset + bytes, Instant::now());
                        }
                        Err(cause) => break self.endpoint.unreachable(cause),
                    }
                },
                Err(error) => error,
            };
            if !error.is_passing() || moved_at.elapsed() >= self.patience {
                return Err(io::Error::other(error));
            }
            pause();
        }
    }

    /// Shows the edge that is asked next what `ClusterFolder::endorse` gave, for a change of keys or seats.
    pub fn endorsed(&mut self, endorsement: Option<String>) -> &mut Self {
        self.endpoint.endorsement = endorsement;
        self
    }

    /// Gives the edge that is asked next new keys. Needs the role `administrator`, and an endorsement.
    pub fn install(&mut self, credentials: &Credentials) -> Result<(), Error> {
        self.endpoint.post("/v1/credentials", credentials).map(|_: Health| ())
    }

    /// Has the edge that is asked next stop gracefully. Needs the role `administrator`.
    pub fn stop_edge(&mut self) -> Result<(), Error> {
        self.endpoint.post("/v1/stop", &()).map(|_: Health| ())
    }

    /// Has the edge that is asked next end catching up, without the edges that it waits for.
    /// Needs the role `administrator`.
    pub fn stop_waiting(&mut self) -> Result<(), Error> {
        self.endpoint.post("/v1/stop-waiting", &()).map(|_: Health| ())
    }

    /// Tells the edge that is asked next that this date has come. Needs the role `administrator`.
    pub fn confirm_date(&mut self, date: String) -> Result<(), Error> {
        self.endpoint.post("/v1/confirm-date", &DateConfirmation { date }).map(|_: Health| ())
    }

    /// Makes `attempt` at one edge after another. It must be harmless to repeat.
    pub(crate) fn retrying<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let started = Instant::now();
        let round =
            if self.may_move { self.profile.seats().count().min(EDGES_PER_ROUND) } else { 1 };
        let mut failures = 0;
        // An edge with a wrong clock or old keys refuses a token that the others take, and one
        // address's proxy a size.
        let (mut refusers, mut refusal) = (BTreeSet::new(), None);
        // What any edge has said tells the caller more than another's silence.
        let mut answer = None;
        loop {
            let error = match attempt(self) {
                Err(
                    error @ Error::Refused {
                        code: ErrorCode::Unauthorized | ErrorCode::TooLarge,
                        ..
                    },
                ) => {
                    refusers.insert(self.seat);
                    refusal = Some(error);
                    None
                }
                Err(error @ Error::Unreachable { .. }) => Some(error),
                Err(error) if error.is_passing() => {
                    answer = Some(error);
                    None
                }
                outcome => return outcome,
            };
            self.move_on()?;
            failures += 1;
            if failures % round == 0 {
                let is_believed = refusers.len() >= round.min(REFUSALS_BELIEVED);
                if is_believed || started.elapsed() >= self.patience {
                    return Err(refusal.or(answer).or(error).expect("the attempt has failed"));
                }
                pause();
            }
        }
    }

    pub(crate) fn move_on(&mut self) -> Result<(), Error> {
        if self.may_move {
            self.seat = seat_after(&self.profile, self.seat);
            self.endpoint = Endpoint::new(&self.profile, self.seat)?;
        }
        Ok(())
    }
}

fn seat_after(profile: &Profile, seat: usize) -> usize {
    let later = profile.seats().find(|&other| other > seat);
    later.or_else(|| profile.seats().next()).unwrap_or(seat)
}

/// Of a random length, so that clients that failed together do not return together.
pub(crate) fn pause() {
    thread::sleep(Duration::from_millis(rand::random_range(PAUSE_MS)));
}
