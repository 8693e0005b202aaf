//! A count for each campaign, which many threads raise by thousands of campaigns at a time.
//!
//! Cost: an atomic addition waits for its cache line before the next can start. So writers take
//! turns and use plain stores, whose misses overlap. Readers never wait.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};

use parking_lot::Mutex;

use crate::workload::CampaignId;

#[derive(Debug)]
pub(super) struct Counts {
    counts: Vec<AtomicU64>,
    writing: Mutex<()>,
}

impl Counts {
    pub fn new(campaigns: usize) -> Self {
        let counts = std::iter::repeat_with(AtomicU64::default).take(campaigns).collect();
        Self { counts, writing: Mutex::new(()) }
    }

    pub fn get(&self, campaign: CampaignId) -> u64 {
        self.counts[campaign as usize].load(Acquire)
    }

    pub fn all(&self) -> Vec<u64> {
        self.counts.iter().map(|count| count.load(Acquire)).collect()
    }

    /// Adds each amount, and tells `observe` the campaign's count before and after.
    pub fn add(
        &self,
        amounts: impl Iterator<Item = (CampaignId, u64)>,
        mut observe: impl FnMut(CampaignId, u64, u64),
    ) {
        let (counts, _turn) = (&self.counts[..], self.writing.lock());
        for (campaign, amount) in amounts {
            let count = &counts[campaign as usize];
            let before = count.load(Relaxed);
            count.store(before + amount, Release);
            observe(campaign, before, before + amount);
        }
    }
}
