//! Finds the edges that hold writes which a backup's chosen keepers lack, as in a split or just after a restart.
//!
//! Invariant: each edit and batch that an answering edge had at the start is in some snapshot, or the backup fails.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use driftwood_client::{
    Client, Error, Profile,
    api::{ClusterStatus, ErrorCode},
};
use driftwood_protocol::{Holdings, LedgerId};
use rayon::prelude::*;

/// Under load some write is always on its way. After this long it is cheaper to copy its holder.
const WAIT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

/// The edges to copy, each with the ledgers that it is chosen for.
pub type Sources = BTreeMap<u16, Vec<u16>>;

/// What some edge had at the start, and no snapshot is yet known to have.
pub struct Missing<'a> {
    profile: &'a Profile,
    writes: Holdings,
    /// The edges that have those, and so must be copied too.
    pub holders: Vec<u16>,
}

impl<'a> Missing<'a> {
    /// Gives `sources` a moment to get all that the surveyed edges have, and then finds holders of the rest.
    pub fn find(profile: &'a Profile, survey: &ClusterStatus, sources: &Sources) -> Result<Self> {
        let edges = Vec::from_iter(survey.edges.iter().flat_map(|it| &it.status).map(|it| it.edge));
        let mut missing = Self { profile, writes: Holdings::default(), holders: Vec::new() };
        let held = edges.into_par_iter().map(|edge| Ok((edge, missing.ask(edge, None)?)));
        let mut held: Vec<(u16, Option<Holdings>)> = held.collect::<Result<_>>()?;
        held.iter().flat_map(|it| &it.1).for_each(|it| missing.writes.add(it));
        let began = Instant::now();
        missing.strike_what_has_reached(sources)?;
        while !missing.is_empty() && began.elapsed() < WAIT {
            thread::sleep(PAUSE);
            missing.strike_what_has_reached(sources)?;
        }
        // An edge that is copied anyway costs nothing.
        held.sort_by_key(|(edge, _)| !sources.contains_key(edge));
        let mut rest = missing.writes.clone();
        for (edge, own) in held {
            let without = rest.without(&own.unwrap_or_default());
            if without != rest {
                missing.holders.push(edge);
                rest = without;
            }
        }
        Ok(missing)
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Call this before the snapshots of `sources` are taken.
    pub fn strike_what_has_reached(&mut self, sources: &Sources) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let reached = sources.par_iter().map(|(&edge, ledgers)| {
            let ledgers = Vec::from_iter(ledgers.iter().copied().map(LedgerId));
            let wanted = self.writes.for_keeper_of(&ledgers);
            self.ask(edge, Some(&wanted))
        });
        for had in reached.collect::<Result<Vec<_>>>()?.iter().flatten() {
            self.writes = self.writes.without(had);
        }
        Ok(())
    }

    /// Call this after the snapshots of `edges`. What an edge had before and still has is in its snapshot.
    pub fn strike_what_is_still_held(&mut self, edges: &[u16]) -> Result<()> {
        for &edge in edges {
            self.writes = self.writes.without(&self.ask(edge, None)?.unwrap_or_default());
        }
        Ok(())
    }

    /// `None` if the edge runs a release that cannot tell.
    fn ask(&self, edge: u16, among: Option<&Holdings>) -> Result<Option<Holdings>> {
        let among = among.map(Holdings::encode).unwrap_or_default();
        match Client::only_at(self.profile, edge.into())?.holdings(&among) {
            Err(Error::Refused { code: ErrorCode::NotFound, .. }) => Ok(None),
            answer => {
                let failure = || format!("edge {edge} has stopped answering; try again");
                Ok(Some(Holdings::decode(&answer.with_context(failure)?)?))
            }
        }
    }
}
