//! Finds the edges that hold writes which a backup's chosen keepers lack, as in a split or just after a restart.
//!
//! Invariant: each edit and batch that an answering edge had at the start is in some snapshot, or the backup fails.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use driftwood_client::{Client, Error, Profile, api::ErrorCode};
use driftwood_protocol::{Holdings, LedgerId};
use rayon::prelude::*;

use crate::operator::status::survey::Surveyed;

/// Under load some write is always on its way. After this long it is cheaper to copy its holder.
const WAIT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

/// The edges to copy, each with the ledgers that it is chosen for.
pub type Sources = BTreeMap<u16, Vec<u16>>;

/// What some edge had at the start, and no snapshot is yet known to have.
pub struct Missing<'a> {
    profile: &'a Profile,
    /// An edge that stops answering is then passed over.
    anyway: bool,
    writes: Holdings,
    /// The edges that have those, and so must be copied too.
    pub holders: Vec<u16>,
}

impl<'a> Missing<'a> {
    /// Gives `sources` a moment to get all that the surveyed edges have, and then finds holders of the rest.
    pub fn find(surveyed: &'a Surveyed, sources: &Sources, anyway: bool) -> Result<Self> {
        let Surveyed { cluster, charter, profile, .. } = surveyed;
        let edges =
            Vec::from_iter(cluster.edges.iter().flat_map(|it| &it.status).map(|it| it.edge));
        let mut missing =
            Self { profile, anyway, writes: Holdings::default(), holders: Vec::new() };
        let held = edges.into_par_iter().map(|edge| {
            // A machine from before a restore has what that has undone.
            let own = missing.ask(edge, Client::charter)?;
            let is_of_this_restore = own.is_some_and(|it| it.restoration == charter.restoration);
            Ok((edge, if is_of_this_restore { missing.holdings(edge, None)? } else { None }))
        });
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
            // A keeper that cannot tell is believed to have it all.
            Ok(self.holdings(edge, Some(&wanted))?.unwrap_or(wanted))
        });
        for had in reached.collect::<Result<Vec<_>>>()? {
            self.writes = self.writes.without(&had);
        }
        Ok(())
    }

    /// Call this after the snapshots of `edges`. What an edge had before and still has is in its snapshot.
    pub fn strike_what_is_still_held(&mut self, edges: &[u16]) -> Result<()> {
        for &edge in edges {
            self.writes = self.writes.without(&self.holdings(edge, None)?.unwrap_or_default());
        }
        Ok(())
    }

    fn holdings(&self, edge: u16, among: Option<&Holdings>) -> Result<Option<Holdings>> {
        let among = among.map(Holdings::encode).unwrap_or_default();
        let answer = self.ask(edge, |client| client.holdings(&among))?;
        Ok(answer.as_deref().map(Holdings::decode).transpose()?)
    }

    /// `None` if the edge runs a release that cannot tell, or is passed over.
    fn ask<T>(
        &self,
        edge: u16,
        call: impl Fn(&mut Client) -> Result<T, Error>,
    ) -> Result<Option<T>> {
        match call(&mut Client::only_at(self.profile, edge.into())?) {
            Err(Error::Refused { code: ErrorCode::NotFound, .. }) => Ok(None),
            Err(_) if self.anyway => Ok(None),
            answer => answer
                .map(Some)
                .with_context(|| format!("edge {edge} has stopped answering; try again")),
        }
    }
}
