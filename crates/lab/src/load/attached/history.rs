//! What one machine saw, in a file that is small enough to collect from a thousand.
//!
//! It says only what the plan does not. Each list is written as its difference from the list
//! before it on that machine, whoever was shown that one. Cost: about ten bytes a sync, and three
//! for each change of the list. The last counters add one or two bytes for each campaign.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use super::share::{Terms, first_list};
use crate::{
    load::{
        findings::Findings,
        model::{List, Tables},
        timing::Timings,
    },
    workload::{CampaignId, PayloadId, PhoneId},
};

const COMPRESSION_LEVEL: i32 = 17;

/// The record of one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// Whose it is.
    pub header: Header,
    /// When the load started, in Unix time.
    pub start_ms: i64,
    /// In order of time, in milliseconds from the start.
    pub events: Vec<(i64, Event)>,
    /// By cohort, the bytes that finished syncs received and sent.
    pub bytes: BTreeMap<usize, [u64; 2]>,
    /// By cohort, their times.
    pub timings: BTreeMap<usize, Timings>,
}

/// What a machine knows before the load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The run.
    pub terms: Terms,
    /// The machine's number.
    pub machine: usize,
    /// Its real phones.
    pub real: Vec<PhoneId>,
    /// For each of its edges, the keepers of the ledgers that its phones write to.
    pub keepers: BTreeMap<usize, Vec<usize>>,
}

/// Something that happened. Syncs and writes go by their places in the machine's share.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are as the variants say")]
pub enum Event {
    /// The batch is about to leave its phone for the first time, or may have left it before a power cut.
    Sent { sync: u32 },
    /// The phone has its list, and was told that its impressions are safe.
    Finished { sync: u32, tries: Vec<Try>, list: Changes, is_current: bool },
    /// The edits are about to be sent. This is on disk before they are.
    Writing { write: u32 },
    /// They got an ok, or were refused for want of their row.
    Written { write: u32, accepted: bool },
    /// An edge's change stream has come to this list.
    Streamed { edge: usize, list: Changes },
    /// An edge gave this count.
    Counted { edge: usize, campaign: CampaignId, count: u64, is_current: bool, asked_ago_ms: u32 },
    /// An edge's digests, hashed, differ from its last. They are polled from the load's end.
    Digested { edge: usize, hash: u64 },
    /// What was used since the last sample.
    Sampled(Box<Sample>),
    /// What the machine found by itself since the last of these.
    Scored(Box<Scored>),
    /// The tool was started again.
    Resumed,
    /// The [`hash`] of the tables that each edge ended with. The machine has compared its edges'
    /// lists, streams and phones with those.
    Ended { tables: Vec<(usize, u64)> },
    /// A light phone kept a list that `edge` did not call current, and its sync goes on.
    NotCurrent { sync: u32, edge: usize, is_safe: bool, list: Changes },
    /// An edge's last counters, by campaign, whether or not it had come to rest.
    LastCounts { edge: usize, counts: Vec<u64>, asked_ago_ms: u32 },
}

/// One attempt of a sync.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Try {
    /// Where.
    pub edge: usize,
    /// How long before the sync finished it began.
    pub ago_ms: u32,
    /// Whether part of the list may have come from it.
    pub answered: bool,
}

/// How a list differs from the one before: each campaign's distance from the last, and its payload.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes(Vec<(u32, Option<PayloadId>)>);

/// What a machine and its edges used over a few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// How busy all the machine's cores were.
    pub busy_percent: u8,
    /// How much of their time its host gave to others.
    pub stolen_percent: u8,
    /// Its memory that is not to be had for new work.
    pub memory_mb: u32,
    /// Those that answered.
    pub edges: Vec<EdgeSample>,
}

/// What an edge used over a few seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EdgeSample {
    /// Which.
    pub edge: usize,
    /// Whether it is a new process.
    pub restarted: bool,
    /// Its user and system time.
    pub cpu_ms: u64,
    /// The most that the process has ever had resident.
    pub memory_peak_mb: u32,
    /// Wire bytes received from edges, less batches, in thousands.
    pub gossip_kb: u64,
}

/// Findings that need no model.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scored {
    /// What was wrong.
    pub findings: Findings,
    /// Attempts that failed, by cause.
    pub retries: Vec<(String, u64)>,
}

impl History {
    /// Reads what [`Self::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut history: Self = load(path)?;
        let (mut last_ms, mut last_sync) = (0, 0_u32);
        for (at_ms, event) in &mut history.events {
            last_ms += *at_ms;
            *at_ms = last_ms;
            if let Event::Sent { sync } | Event::Finished { sync, .. } = event {
                last_sync = last_sync.wrapping_add((*sync >> 1) ^ (*sync & 1).wrapping_neg());
                *sync = last_sync;
            }
        }
        Ok(history)
    }

    /// Writes it, with each time and sync as its distance from the one before.
    pub fn save(mut self, path: &Path) -> anyhow::Result<()> {
        let (mut last_ms, mut last_sync) = (0, 0);
        for (at_ms, event) in &mut self.events {
            *at_ms -= std::mem::replace(&mut last_ms, *at_ms);
            if let Event::Sent { sync } | Event::Finished { sync, .. } = event {
                let step = sync.wrapping_sub(std::mem::replace(&mut last_sync, *sync));
                *sync = (step << 1) ^ (step >> 31).wrapping_neg();
            }
        }
        save(path, &self)
    }
}

impl Changes {
    /// What turns `old` into `new`.
    pub(super) fn between(old: &List, new: &List) -> Self {
        old.differences(new).map(|id| (id, new.get(id))).collect()
    }

    /// Each campaign, and what is now shown for it.
    pub fn iter(&self) -> impl Iterator<Item = (CampaignId, Option<PayloadId>)> {
        self.0.iter().scan(0, |id, &(distance, payload)| {
            *id += distance;
            Some((*id, payload))
        })
    }
}

/// From campaigns in order.
impl FromIterator<(CampaignId, Option<PayloadId>)> for Changes {
    fn from_iter<I: IntoIterator<Item = (CampaignId, Option<PayloadId>)>>(changes: I) -> Self {
        let mut last = 0;
        let spaced = |(id, payload)| (id - std::mem::replace(&mut last, id), payload);
        Self(changes.into_iter().map(spaced).collect())
    }
}

impl Event {
    /// How the machine's latest list changed, if this shows one.
    pub(super) fn list(&self) -> Option<&Changes> {
        match self {
            Self::Finished { list, .. }
            | Self::NotCurrent { list, .. }
            | Self::Streamed { list, .. } => Some(list),
            _ => None,
        }
    }
}

/// Stands for every row and counter. It is the tool's own, and owes nothing to an edge's digests.
pub fn hash(tables: &Tables) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(tables).expect("tables are only numbers"))
}

/// Writes a file, compressed. It is whole or absent, and on the disk when this returns.
pub fn save(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let packed = zstd::encode_all(&*postcard::to_stdvec(value)?, COMPRESSION_LEVEL)?;
    let draft = path.with_extension("draft");
    let write = || {
        fs::write(&draft, packed)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(&draft, path)?;
        fs::File::open(path.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads what [`save`] wrote.
pub fn load<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(postcard::from_bytes(&zstd::decode_all(fs::File::open(path)?)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
