//! A device's core, its disk, and the few lines that drive it.

use std::sync::Arc;

use driftwood_flow::{App, Claims, Key, TallyOp};
use driftwood_protocol::{
    LedgerId, MemoryStorage, Refusal, Request, Response, Start, SyncReply,
    device::{Device, DeviceError, Exchange, Identity, Outcome, Session, WriteId},
};
use driftwood_wire::{Features, device::Feature};

use crate::cluster::{APP, Cluster, id};

pub struct Phone {
    pub device: Device,
    pub disk: MemoryStorage,
    pub identity: Identity,
    /// The tokens that edges can verify.
    pub tokens: Vec<Identity>,
    pub requests: usize,
    entropy: u128,
}

impl Phone {
    pub fn new(subject: &str) -> Self {
        let mut phone = Self::with_role(subject, "phone");
        phone.subscribe("ads").unwrap();
        phone
    }

    pub fn with_role(subject: &str, role: &str) -> Self {
        Self::built_with(APP.clone(), subject, role)
    }

    pub fn built_with(app: Arc<App>, subject: &str, role: &str) -> Self {
        let identity = Identity::new(subject, role, LedgerId(0));
        Self::open(app, identity, MemoryStorage::default(), Start { vouched: false, entropy: 0 })
    }

    fn open(app: Arc<App>, identity: Identity, mut disk: MemoryStorage, start: Start) -> Self {
        let device = Device::open(app, &identity, start, &mut disk).unwrap();
        Self { device, disk, identity, tokens: Vec::new(), requests: 0, entropy: start.entropy }
    }

    /// A second phone on a copy of the disk. If it is `vouched`, the witness was copied too.
    pub fn copy(&mut self, vouched: bool) -> Self {
        self.entropy += 1;
        let start = Start { vouched, entropy: self.entropy << 32 };
        Self::open(APP.clone(), self.identity.clone(), self.disk.clone(), start)
    }

    /// Starts a game that was built with `app`, on the same disk.
    pub fn update(&mut self, app: Arc<App>) {
        let start = Start { vouched: true, entropy: self.entropy };
        self.device = Device::open(app, &self.identity, start, &mut self.disk).unwrap();
    }

    pub fn restart(&mut self) {
        self.start_on(self.disk.clone(), true);
    }

    pub fn restore(&mut self, backup: &MemoryStorage) {
        self.start_on(backup.clone(), false);
    }

    fn start_on(&mut self, disk: MemoryStorage, vouched: bool) {
        let tokens = std::mem::take(&mut self.tokens);
        *self = Self::open(
            APP.clone(),
            self.identity.clone(),
            disk,
            Start { vouched, entropy: self.entropy + 1 },
        );
        self.tokens = tokens;
    }

    pub fn take_token(&mut self, role: &str, claims: Claims) {
        let token = format!("token {role} {claims:?}");
        self.identity = Identity { role: role.into(), claims, token, home: self.identity.home };
        self.tokens.push(self.identity.clone());
        self.device.identify(&mut self.disk, &self.identity).unwrap();
    }

    /// The next request, with its earlier token verified as an edge's shell would.
    pub fn request(&mut self, session: &Session) -> Exchange {
        let mut exchange = self.device.request(&mut self.disk, session).unwrap();
        if let Some(saved_under) = &mut exchange.request.saved_under {
            saved_under.caller =
                self.tokens.iter().find(|it| it.token == saved_under.token).map(Identity::caller);
        }
        exchange
    }

    pub fn subscribe(&mut self, name: &str) -> Result<(), DeviceError> {
        self.device.subscribe(&mut self.disk, id(name))
    }

    pub fn write(
        &mut self,
        tally: &str,
        key: impl Into<Key>,
        op: TallyOp,
    ) -> Result<WriteId, DeviceError> {
        self.device.write(&mut self.disk, [(id(tally), key.into(), op)])
    }

    /// Records `times` separate impressions.
    pub fn show(&mut self, campaign: i64, times: usize) -> WriteId {
        let impression = (id("impressions"), campaign.into(), TallyOp::Add(1));
        self.device.write(&mut self.disk, std::iter::repeat_n(impression, times)).unwrap()
    }

    /// The first column of each row.
    pub fn ids(&self, name: &str) -> Vec<i64> {
        let rows = self.device.holder().read(id(name)).unwrap();
        rows.iter().map(|row| row[0].as_int().unwrap()).collect()
    }

    pub fn count(&self, campaign: i64) -> u64 {
        self.device.holder().level(id("impressions"), &campaign.into()).up
    }

    pub fn sync(&mut self, cluster: &mut Cluster, seat: u16) -> Outcome {
        let session = self.device.begin_sync();
        self.finish(cluster, seat, session)
    }

    /// Syncs at the first edge, and announces what a game of `cd8b256e` does, or else one of the first release.
    pub fn sync_as_earlier_release(&mut self, cluster: &mut Cluster, is_first: bool) -> Outcome {
        let mut session = self.device.begin_sync();
        while session.outcome().is_none() {
            let mut exchange = self.request(&session);
            let features = &mut exchange.request.sdk.features;
            let packs = Features::from_iter(is_first.then_some(Feature::PacksV1));
            *features = Features(features.without(Feature::NarrowTalliesV1).0 | packs.0);
            let reply = cluster.sync(0, self.identity.caller(), &exchange.request);
            let Self { device, disk, .. } = self;
            device.receive(cluster.now_ms, disk, &mut session, &exchange, &reply).unwrap();
        }
        session.outcome().unwrap()
    }

    pub fn finish(&mut self, cluster: &mut Cluster, seat: u16, mut session: Session) -> Outcome {
        loop {
            self.exchange(cluster, seat, &mut session);
            if let Some(outcome) = session.outcome() {
                return outcome;
            }
        }
    }

    /// Syncs until the ledger has folded everything, but for what a fork has put in doubt.
    pub fn drain(&mut self, cluster: &mut Cluster, seat: u16) {
        for _ in 0..10 {
            self.sync(cluster, seat);
            let status = self.device.status();
            let excused = if status.forks > 0 { status.in_doubt } else { 0 };
            if status.folded + excused == status.saved && status.folded == status.safe {
                return;
            }
            cluster.run(5_000);
        }
        panic!("not folded: {:?}", self.device.status());
    }

    pub fn exchange(&mut self, cluster: &mut Cluster, seat: u16, session: &mut Session) {
        let (exchange, reply) = self.send(cluster, seat, session);
        self.device.receive(cluster.now_ms, &mut self.disk, session, &exchange, &reply).unwrap();
    }

    /// As [`Self::exchange`], for a request that may be refused.
    pub fn try_exchange(
        &mut self,
        cluster: &mut Cluster,
        seat: u16,
        session: &mut Session,
    ) -> Result<(), Refusal> {
        let exchange = self.request(session);
        let request = Request::Sync(self.identity.caller(), exchange.request.clone());
        let Response::Synced(chunks) = cluster.try_ask(seat, request)? else { unreachable!() };
        let reply = SyncReply::decode(&chunks.concat().into()).unwrap();
        self.device.receive(cluster.now_ms, &mut self.disk, session, &exchange, &reply).unwrap();
        Ok(())
    }

    /// Delivers the next request, and leaves the reply to the caller.
    pub fn send(
        &mut self,
        cluster: &mut Cluster,
        seat: u16,
        session: &Session,
    ) -> (Exchange, SyncReply) {
        self.requests += 1;
        let exchange = self.request(session);
        let reply = cluster.sync(seat, self.identity.caller(), &exchange.request);
        (exchange, reply)
    }

    pub fn lose_reply(&mut self, cluster: &mut Cluster, seat: u16) {
        let session = self.device.begin_sync();
        self.send(cluster, seat, &session);
    }

    /// But for its two copies of the SQL file: the cluster's, and the one that `ads` is read by.
    /// And but for the second copy of its record, as long as that equals the first.
    pub fn disk_bytes(&self) -> usize {
        let is_spare = |key: &[u8], value| key == [60] && self.disk.0.get(&[16][..]) == Some(value);
        let entries = self.disk.0.iter().filter(|(key, value)| !is_spare(key, *value));
        let all: usize = entries.map(|(key, value)| key.len() + value.len()).sum();
        all - 2 * APP.source().len()
    }
}
