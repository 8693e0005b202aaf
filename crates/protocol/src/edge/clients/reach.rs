//! Making read tokens, and waiting for them.
//!
//! Edits have dots, so a token lists those. Totals have no such names. A token lists a few of them
//! by value; for more, it names the edge that showed them, and the next edge asks that one.
//!
//! Invariant: a token is short. Dots with many gaps, which abandoned stamps leave, are named by a
//! digest, and by the edges that have them. A wide write that its edge does not show yet is named by its batch.

use std::collections::{BTreeMap, VecDeque};

use driftwood_lattice::{DotRun, DotSet, Lattice};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Cell, EdgeId, Millis, ReadToken, Refusal,
    batch::BatchId,
    edge::{
        Io, State,
        catch_up::CatchUp,
        identity::Identity,
        incarnation_history::Revision,
        links::Links,
        message::{Message, Topic},
        read_token::{Adds, Alternatives, EditsAt, TotalsAt},
        tree::{Buckets, Node},
        tuning::DETOUR_MS,
    },
    stored, wire,
};

/// A token lists dots with up to this many gaps, at two bytes or more each.
const GAPS_MAX: usize = 256;
/// And of up to this many authors, at ten bytes or more each.
const AUTHORS_MAX: usize = 1500;
/// It names so many further edges that have the dots which it cannot list, at ten bytes each.
const HOLDERS_MAX: usize = 16;
/// The keys that it lists take at most this much.
const LEVELS_BYTES_MAX: usize = 8 << 10;
/// How many batches an edge remembers that it reflects.
const REFLECTED_MAX: usize = 256;

/// Raises a token that this edge has reached to its edits, and to the totals of `cells`, or of all.
pub(in crate::edge) fn extend(
    mut token: ReadToken,
    cells: Option<&[Cell]>,
    identity: &Identity,
    state: &mut State,
    links: &Links,
) -> ReadToken {
    token.version = token.version.max(state.amendments.version.id());
    let revision = state.revision();
    token.more.edits = abridge(state.edits.seen(), (identity.seat, revision));
    if std::mem::take(&mut token.more.alternatives).counted.is_some() {
        token.levels.iter_mut().for_each(|(cell, level)| *level = level_shown(cell, state));
    }
    match token.more.edits {
        Some(_) => {
            token.seen = DotSet::default();
            token.more.alternatives = other_holders(state.edits.seen(), links);
        }
        None => _ = token.seen.merge(state.edits.seen()),
    }
    // This edge has the totals that the token names by another edge, and takes that one's place.
    let is_listed = token.totals.is_none() && token.more.batch.is_none();
    match cells.filter(|_| is_listed) {
        Some(cells) if can_list(token.levels.keys().chain(cells)) => {
            token.levels.extend(cells.iter().map(|cell| (cell.clone(), level_shown(cell, state))));
            // No report brings what only the overlay shows, so the next edge must ask this one.
            let mut slots = token.levels.keys().filter_map(|cell| state.tree.cells.find(cell));
            if slots.any(|slot| state.tree.shown_at(slot) > state.tree.total_at(slot)) {
                let holder = (identity.seat, links.run().to_le_bytes());
                token.more.alternatives.holders.insert(0, holder);
            }
        }
        _ => {
            token.levels.clear();
            let (edge, disk_incarnation) = (identity.seat, identity.disk_incarnation());
            // An edge with the same root lacks what only this one's overlay shows.
            let digest = totals_digest(state) ^ u64::from(state.tree.is_overlay_ahead());
            token.totals = Some(TotalsAt { edge, disk_incarnation, digest });
            (token.more.totals_revision, token.more.batch) = (Some(revision), None);
        }
    }
    token
}

/// A closed day is later than any count of it, so only an edge that has closed it too has reached that.
fn level_shown(cell: &Cell, State { tree, .. }: &State) -> u64 {
    if tree.cells.is_closed(cell) { u64::MAX } else { tree.total(cell) }
}

/// The peers that have all of `seen`, but for a few dots that can be listed.
fn other_holders(seen: &DotSet, links: &Links) -> Alternatives {
    let lacks = links.confirmations.edits().map(|(peer, held)| (peer, seen.difference(held)));
    let (mut lacks, mut others) = (Vec::from_iter(lacks), Alternatives::default());
    lacks.sort_by_key(|(_, lacked)| lacked.runs().len());
    for (peer, lacked) in lacks.into_iter().take(HOLDERS_MAX) {
        let unconfirmed = lacked.joined(&others.unconfirmed);
        // One holder is worth a long token. Further ones are not.
        let runs_max = if others.holders.is_empty() { AUTHORS_MAX } else { GAPS_MAX };
        if let Some(run) = links.run_of(peer).filter(|_| unconfirmed.runs().len() <= runs_max) {
            others.holders.push((peer, run.to_le_bytes()));
            others.unconfirmed = unconfirmed;
        }
    }
    others
}

/// The token of a write. If it was stamped elsewhere, this edge may not show its `dots` yet, nor the
/// `levels` that its `batch` led to there. It has added `amounts` to counters.
pub(super) fn of_write(
    dots: &DotSet,
    levels: &BTreeMap<Cell, u64>,
    (batch, amounts): (Option<BatchId>, &[(Cell, u64)]),
    identity: &Identity,
    state: &mut State,
    links: &Links,
) -> ReadToken {
    let cells = Vec::from_iter(levels.keys().cloned());
    let mut token = extend(ReadToken::default(), Some(&cells), identity, state, links);
    // The stamp's own level may count writes that are lost.
    let added = amounts.iter().filter_map(|(cell, amount)| {
        Some((cell.clone(), *amount, state.tree.total(cell).min(*levels.get(cell)?)))
    });
    token.more.adds = batch.map(|it| Adds::of_write(it, added)).unwrap_or_default();
    add_unshown(token, dots, levels, batch, state)
}

/// Has `token` stand for those of a write's `dots` and `levels` that this edge does not show.
pub(in crate::edge) fn add_unshown(
    mut token: ReadToken,
    dots: &DotSet,
    levels: &BTreeMap<Cell, u64>,
    batch: Option<BatchId>,
    state: &State,
) -> ReadToken {
    // No edge shows those without the edits that they rest on, unless these are lost.
    token.seen.merge(&dots.difference(state.edits.seen()));
    let unshown = levels.iter().filter(|&(cell, &level)| level_shown(cell, state) < level);
    if can_list(unshown.clone().map(|(cell, _)| cell)) {
        let batch = batch.filter(|_| unshown.clone().next().is_some());
        token.levels.extend(unshown.map(|(cell, &level)| (cell.clone(), level)));
        let shown = token.levels.keys().map(|cell| state.tree.total(cell).to_le_bytes());
        token.more.alternatives.counted = batch.map(|it| (it.stamps(), shown.collect()));
    } else {
        token.more.batch = batch.map(BatchId::stamps);
    }
    token
}

fn totals_digest(state: &mut State) -> u64 {
    state.amendments.charter.dated(state.tree.root_digest())
}

fn can_list<'a>(cells: impl Iterator<Item = &'a Cell> + Clone) -> bool {
    cells.clone().count() <= ReadToken::LEVELS_MAX
        && cells.map(wire::size).sum::<usize>() <= LEVELS_BYTES_MAX
}

/// `None` if the dots are few enough to list.
fn abridge(dots: &DotSet, holder: (EdgeId, Revision)) -> Option<EditsAt> {
    if dots.runs().len() <= GAPS_MAX {
        return None;
    }
    let ends = BTreeMap::from_iter(dots.runs().map(|run| (run.actor, run.end())));
    let has_few_authors = ends.len() <= AUTHORS_MAX;
    if has_few_authors && dots.runs().len() <= ends.len() + GAPS_MAX {
        return None;
    }
    let ends = has_few_authors.then(|| ends.into_values().collect());
    Some(EditsAt { ends, digest: digest(dots), holder: Some(holder) })
}

fn digest(dots: &DotSet) -> u64 {
    xxh3_64(&stored::encode(dots))
}

/// Other ledgers' batches that this edge's totals are known to reflect, the latest last.
#[derive(Default)]
pub(in crate::edge) struct Reflected(VecDeque<BatchId>);

impl Reflected {
    pub fn note(&mut self, batch: BatchId) {
        if self.0.len() == REFLECTED_MAX {
            self.0.pop_front();
        }
        self.0.push_back(batch);
    }
}

/// Sends the totals that a peer lacks, if they reflect `batch`.
pub(in crate::edge) fn on_want_counted(
    from: EdgeId,
    batch: BatchId,
    theirs: &[(Node, Buckets)],
    state: &mut State,
    io: &mut Io,
) {
    if has_counted(batch, state) && !io.links.is_sending(from, Topic::Counted) {
        state.ledgers.show_all(&mut state.tree);
        io.links.send_totals(from, Message::Counted(batch, state.tree.differences(theirs)));
    }
}

/// Whether this edge's totals have the batch. A book without its past counts it in no total, or under
/// an older one, and a sealed ledger's marks pass over updates that it has not counted.
fn has_counted(batch: BatchId, State { ledgers, .. }: &State) -> bool {
    ledgers.speaks_for(batch.ledger)
        && ledgers.shows_counts_of(batch.ledger)
        && !ledgers.may_have_lost_past(batch.ledger)
        && !ledgers.is_sealed(batch.ledger)
        && ledgers.standing(batch, false).is_some_and(|it| it.applied.run().covers(batch.run()))
}

pub(super) struct OpenReach {
    token: ReadToken,
    /// What its adds come to.
    sums: BTreeMap<Cell, u64>,
    since: u64,
    /// When to ask the keepers of the token's batch next.
    ask_at: Millis,
    /// How many of the further holders of its edits have been asked, and when to ask the next.
    holders_asked: usize,
    next_holder_at: Millis,
}

impl OpenReach {
    pub fn start(mut token: ReadToken, catch_up: &CatchUp, state: &mut State) -> Self {
        token.totals.take_if(|at| at.digest == totals_digest(state));
        let sums = token.more.adds.sums();
        Self {
            token,
            sums,
            since: catch_up.moment(),
            ask_at: 0,
            holders_asked: 0,
            next_holder_at: 0,
        }
    }

    /// `Ok` once reads are at or above the token, and until then what is in the way.
    pub fn poll(
        &mut self,
        identity: &Identity,
        reflected: &Reflected,
        catch_up: &mut CatchUp,
        state: &mut State,
        io: &mut Io,
    ) -> Result<(), Refusal> {
        if let Some(TotalsAt { edge, disk_incarnation, .. }) = self.token.totals {
            let unknown = Revision { disk_incarnation, number: u64::MAX };
            self.hear(
                edge,
                self.token.more.totals_revision.unwrap_or(unknown),
                identity,
                catch_up,
                state,
            )?;
        }
        if let Some(edits) = &self.token.more.edits {
            if let Err(refusal) = self.reach_edits(edits, identity, catch_up, state)
                && !self.has_heard_a_holder(identity.seat, catch_up, state, io)
            {
                // The issuer's fate is not the last word while another holder may answer.
                let mut holders = self.token.more.alternatives.holders.iter().map(|it| it.0);
                let is_unheard =
                    |it| it != identity.seat && catch_up.run_heard_since(it, self.since).is_none();
                let is_open =
                    matches!(refusal, Refusal::IssuerReplaced(_)) && holders.any(is_unheard);
                return Err(if is_open { Refusal::BehindToken } else { refusal });
            }
            self.token.more.edits = None;
        }
        let is_unreflected = |it: &BatchId| !reflected.0.contains(it) && !has_counted(*it, state);
        let has_level = |(cell, level): (&Cell, u64)| level_shown(cell, state) >= level;
        let ReadToken { version, seen, levels, more, .. } = &self.token;
        let (mut has_levels, mut batch) =
            (levels.iter().map(|(cell, &level)| (cell, level)).all(has_level), more.batch);
        if !has_levels && let Some((counted, lower)) = &more.alternatives.counted {
            let lower = lower.iter().copied().map(u64::from_le_bytes);
            (has_levels, batch) = (levels.keys().zip(lower).all(has_level), Some(*counted));
        }
        let has_the_rest =
            *version <= state.amendments.version.id() && state.edits.seen().covers(seen);
        if !has_levels {
            self.has_heard_a_holder(identity.seat, catch_up, state, io);
        }
        if let Some(batch) = batch.map(BatchId::from).filter(is_unreflected) {
            if self.ask_at <= io.now {
                self.ask_at = io.now + DETOUR_MS;
                let keepers = state.ledgers.keepers_to_try(batch.ledger, io).into_iter();
                for keeper in keepers.filter(|&keeper| keeper != identity.seat) {
                    io.send(keeper, Message::WantCounted(batch, state.tree.describe(keeper)));
                }
            }
            return Err(Refusal::BehindToken);
        }
        let has_sums = self.sums.iter().all(|(cell, &sum)| level_shown(cell, state) >= sum);
        if has_levels && has_sums && has_the_rest { Ok(()) } else { Err(Refusal::BehindToken) }
    }

    /// Whether this edge has the token's edits by the word of an edge other than its issuer. If not, it
    /// asks them in turn, those on live links first.
    fn has_heard_a_holder(
        &mut self,
        me: EdgeId,
        catch_up: &mut CatchUp,
        state: &State,
        io: &Io,
    ) -> bool {
        let Alternatives { holders, unconfirmed, .. } = &self.token.more.alternatives;
        let is_heard = |&(edge, run): &(EdgeId, [u8; 8])| {
            let own = (edge == me).then(|| io.links.run());
            own.or(catch_up.run_heard_since(edge, self.since)) == Some(u64::from_le_bytes(run))
        };
        if holders.iter().any(is_heard) {
            return state.edits.seen().covers(unconfirmed);
        }
        if self.next_holder_at <= io.now {
            let mut edges = Vec::from_iter(holders.iter().map(|it| it.0).filter(|&it| it != me));
            edges.sort_by_key(|&it| !io.links.is_fresh(it, io.now));
            // Twice as many each time, since a request has only three turns.
            let asked = 2 * self.holders_asked + 1;
            edges.iter().take(asked).skip(self.holders_asked).for_each(|&it| catch_up.request(it));
            (self.holders_asked, self.next_holder_at) = (asked, io.now + DETOUR_MS);
        }
        false
    }

    fn reach_edits(
        &self,
        edits: &EditsAt,
        identity: &Identity,
        catch_up: &mut CatchUp,
        state: &State,
    ) -> Result<(), Refusal> {
        let seen = state.edits.seen();
        let own_digest = match &edits.ends {
            Some(ends) if !seen.covers(ends) => return Err(Refusal::BehindToken),
            Some(ends) => {
                let spans = DotSet::from_iter(ends.runs().map(|it| DotRun { first: 1, ..it }));
                digest(&spans.intersection(seen))
            }
            None => digest(seen),
        };
        match edits.holder {
            _ if own_digest == edits.digest => Ok(()),
            Some((edge, revision)) => self.hear(edge, revision, identity, catch_up, state),
            None => Err(Refusal::BehindToken),
        }
    }

    /// `Ok` once this edge has all that `issuer` showed at `revision`.
    fn hear(
        &self,
        issuer: EdgeId,
        revision: Revision,
        identity: &Identity,
        catch_up: &mut CatchUp,
        state: &State,
    ) -> Result<(), Refusal> {
        let (disk_incarnation, forebears) = if issuer == identity.seat {
            (identity.disk_incarnation(), state.incarnation_history.forebears())
        } else if state.amendments.charter.layout.is_retired(issuer) {
            return Err(Refusal::IssuerReplaced(issuer));
        } else if let Some(heard) = catch_up.heard_since(issuer, self.since) {
            heard
        } else {
            catch_up.request(issuer);
            return Err(Refusal::IssuerSilent(issuer));
        };
        // Release `c662031f` names a whole disk incarnation, where later ones name a run.
        if disk_incarnation != revision.disk_incarnation && !forebears.cover(revision) {
            return Err(match catch_up.request_more_forebears(issuer) {
                true => Refusal::IssuerSilent(issuer),
                false => Refusal::IssuerReplaced(issuer),
            });
        }
        Ok(())
    }
}
