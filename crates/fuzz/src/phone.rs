//! A real device, without its network or its database.

use std::ops::Range;

use bytes::Bytes;
use driftwood_protocol::{
    LedgerId, MemoryStorage, OpenError, Request, Response, Start, SyncReply, SyncRequest,
    device::{Device, DeviceError, Identity, Session},
    download::{DownloadError, PackId},
};

use crate::{
    cluster::{Cluster, caller},
    library::{self, APP},
};

pub struct Phone {
    pub device: Device,
    pub disk: MemoryStorage,
}

/// What a sync waits for.
pub enum Need {
    Reply(Box<SyncRequest>),
    Part(PackId, Range<usize>),
}

impl Phone {
    pub fn open(mut disk: MemoryStorage) -> Result<Self, OpenError> {
        let identity = Identity::new("phone-1", "phone", LedgerId(0));
        let start = Start { vouched: true, entropy: 7 };
        Ok(Self { device: Device::open(APP.clone(), &identity, start, &mut disk)?, disk })
    }

    /// A new phone that subscribes to all that it may.
    pub fn install() -> Self {
        let mut phone = Self::open(MemoryStorage::default()).unwrap();
        APP.relations().for_each(|(id, _)| _ = phone.device.subscribe(&mut phone.disk, id));
        phone
    }

    pub fn borrow(&mut self, number: i64) -> bool {
        self.device.write(&mut self.disk, library::borrow(number)).is_ok()
    }

    /// One sync, with whatever `answer` says to each request. `None` if it did not end.
    pub fn sync(&mut self, mut answer: impl FnMut(SyncRequest) -> Option<Bytes>) -> Option<()> {
        let session = self.device.begin_sync();
        self.converse(session, &mut |need| match need {
            Need::Reply(request) => answer(*request),
            Need::Part(..) => None,
        })
    }

    /// The same with packs. `answer` is asked for each reply and each part, until it has none.
    pub fn sync_with_packs(&mut self, mut answer: impl FnMut(Need) -> Option<Bytes>) -> Option<()> {
        let session = self.device.begin_sync().with_packs();
        self.converse(session, &mut answer)
    }

    fn converse(
        &mut self,
        mut session: Session,
        answer: &mut dyn FnMut(Need) -> Option<Bytes>,
    ) -> Option<()> {
        for _ in 0..100 {
            if let Some(fetch) = session.fetch() {
                let start = fetch.range().start as usize;
                let part = answer(Need::Part(fetch.id(), start..start + fetch.part_bytes()?))?;
                match self.device.receive_part(0, &mut self.disk, &mut session, &part) {
                    Err(DeviceError::Download(DownloadError::WrongPart)) => session.give_up_pack(),
                    received => received.ok()?,
                }
            } else {
                let exchange = self.device.request(&mut self.disk, &session).ok()?;
                let reply =
                    SyncReply::decode(&answer(Need::Reply(exchange.request.clone().into()))?)
                        .ok()?;
                self.device.receive(0, &mut self.disk, &mut session, &exchange, &reply).ok()?;
            }
            if session.outcome().is_some() {
                return Some(());
            }
        }
        None
    }

    pub fn read(&self) {
        let held = APP.relations().filter_map(|(id, _)| self.device.holder().read(id));
        held.for_each(|rows| library::read(&rows));
        self.device.status();
    }
}

impl Cluster {
    /// The body of an edge's reply to a phone, unless it refuses.
    pub fn answer(&mut self, seat: u16, request: SyncRequest) -> Option<Bytes> {
        match self.ask(seat, Request::Sync(caller("phone"), request)).ok()? {
            Response::Synced(chunks) => Some(chunks.concat().into()),
            other => panic!("{other:?} answers no sync"),
        }
    }
}
