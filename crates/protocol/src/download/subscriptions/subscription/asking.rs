//! When a subscription begins an [`Inquiry`], and what it does with the answers.
//!
//! A download is shown only once its basis is gathered, so a sync that breaks off leaves no row without one.

use bytes::Bytes;
use driftwood_flow::{Derivation, Holder, Judge, Preview, Support, ViewShape};
use driftwood_lattice::{DotProbe, DotSet, Lattice};

use super::Subscription;
use crate::{
    Storage,
    basis::Answer,
    download::{
        Cursor, DownloadError, Item, Next, Piece, Progress,
        subscriptions::{
            basis::{Basis, Head},
            inquiry::{Gathering, Inquiry, Offer, Reviewing},
            withdrawn::digest,
        },
    },
    stored,
};

/// A larger piece is staged before the basis is gathered, and another round ends the download.
const WAITING_BYTES_MAX: usize = 32 << 10;
/// How often a download is asked for again because a row was edited before it could be gathered.
const RETRIES_MAX: u8 = 8;

/// Where a subscription stands with its questions, in this sync.
#[derive(Default)]
pub(super) struct Asking {
    /// What the edge has said with its last piece, if it takes questions.
    pub offer: Option<Offer>,
    /// The removed dots of the last download that could not be applied, until a review takes them.
    pub dead_there: Option<DotSet>,
    pub open: Option<Open>,
    has_extra_round: bool,
    retries: u8,
}

/// An inquiry, and its next question as it is sent.
pub(super) struct Open {
    inquiry: Inquiry,
    question: Bytes,
}

impl Subscription {
    pub fn question(&self) -> Option<&Bytes> {
        self.asking.open.as_ref().map(|it| &it.question)
    }

    pub fn set_offer(&mut self, offer: Option<Offer>) {
        self.asking.offer = offer;
    }

    /// Whether a piece of these `bytes` must not end a download, since it is too large to wait for its basis.
    pub(super) fn needs_extra_round(&mut self, piece: &Piece<'_>, bytes: &[u8]) -> bool {
        self.asking.offer.is_some_and(|it| it.is_covered && it.key_id.is_some())
            && piece.resume().is_none()
            && bytes.len() > WAITING_BYTES_MAX
            && !std::mem::replace(&mut self.asking.has_extra_round, true)
    }

    /// If `piece` would show rows whose basis is not gathered, has it wait in memory until that is. Says
    /// whether it waits.
    pub(super) fn awaits_basis(
        &mut self,
        disk: &mut dyn Storage,
        holder: &Holder,
        piece: &Piece<'_>,
        bytes: &[u8],
    ) -> Result<bool, DownloadError> {
        let Some(Offer { key_id: Some(key_id), version, page_bytes, .. }) = self.asking.offer
        else {
            return Ok(false);
        };
        let (relation, mut after) = (self.archive.relation(), self.download_state.clone());
        let is_last = after.advance(piece, Vec::new) == Next::Apply;
        let frontier = &after.cursor().frontier;
        let head = Head { key_id, whole_at: Some((frontier.clone(), version)) };
        let has_all = |it: Cursor| {
            it.frontier.covers(frontier)
                && (self.may_go_back || frontier.covers(self.shown_frontier()))
        };
        if !is_last || !piece.reached(self.download_state.told()).is_some_and(has_all) {
            return Ok(false);
        }
        match Basis(relation).head(disk) {
            Some(stored) if stored == head => return Ok(false),
            // Some may be of edits that are lost, or of a download that was given up.
            Some(stored) if stored.key_id == key_id => {
                Basis(relation).retain(disk, |dots| frontier.covers(dots))
            }
            _ => {
                Basis(relation).erase(disk);
                Basis(relation).set_head(disk, &Head { key_id, whole_at: None });
            }
        }
        self.has_basis = true;
        let (edition, listed) = (self.source.edition(relation), self.listed(disk, holder, piece)?);
        let last = Bytes::copy_from_slice(bytes);
        let gathering = Gathering::new(edition, &listed, frontier, head, page_bytes, last);
        self.ask(disk, Inquiry::Gathering(gathering));
        Ok(self.asking.open.is_some())
    }

    /// The dots of the derivations that it will hold once the download that ends with `last` is applied.
    fn listed(
        &self,
        disk: &mut dyn Storage,
        holder: &Holder,
        last: &Piece<'_>,
    ) -> Result<DotSet, DownloadError> {
        let relation = self.archive.relation();
        if self.source.is_sliced(relation) {
            let shape = ViewShape::of(&self.source, relation).expect("it is held");
            return self.slice.dots_after(last, &shape, self.is_replacing());
        }
        let state = holder.state(relation);
        let mut supports = Vec::from_iter(state.carriers().flatten().map(|it| it.support.clone()));
        let mut dead = DotSet::new();
        let mut read = |piece: &Piece<'_>| {
            dead.merge(&piece.removed_dots()?);
            piece.visit(|item| {
                if let Item::Derivation { support, .. } = item {
                    supports.push(support.iter().copied().collect());
                }
            })
        };
        if self.withdrawn.is_some() {
            self.archive.read(disk, self.archive.applied(), &mut read)?;
        }
        self.archive.read(disk, self.archive.staged(), &mut read)?;
        read(last)?;
        let dead = DotProbe::new(&dead);
        let alive = supports.iter().filter(|it| !it.iter().any(|dot| dead.contains(dot)));
        Ok(alive.flat_map(Support::iter).collect())
    }

    /// Once a download is over: has it ask about the derivations which that could not judge, or drops a basis
    /// that is no longer needed.
    pub fn follow_up(&mut self, disk: &mut dyn Storage, holder: &Holder, progress: Progress) {
        let Some(offer) = self.asking.offer else { return };
        let (basis, dead) = (Basis(self.archive.relation()), self.asking.dead_there.take());
        if progress == Progress::Done && offer.is_covered {
            if offer.key_id.is_none() && std::mem::take(&mut self.has_basis) {
                basis.erase(disk);
            }
            return;
        }
        if self.shows_earlier_slice() {
            return;
        }
        let lacks_edition = progress == Progress::Behind && dead.is_none();
        let file =
            basis.file(disk).filter(|_| lacks_edition).map(|it| it.bytes).unwrap_or_default();
        if lacks_edition && file.is_empty() && self.held.has_edition(self.request().edition()) {
            return;
        }
        let (judge, excerpts) = (self.judge(holder, lacks_edition), basis.excerpts(disk));
        // Some may have been gathered for a download that was never shown.
        let excerpts =
            Vec::from_iter(excerpts.into_iter().filter(|it| judge.frontier.covers(&it.dots)));
        let is_blind = lacks_edition || !judge.is_same_edition();
        // What has stood in for an overtaken derivation may itself rest on a row that the edge lacks a write of.
        let dead = dead.filter(|_| !excerpts.is_empty()).unwrap_or_default();
        let has_doubts =
            |it: &Derivation| is_blind || it.support.iter().any(|dot| dead.contains(dot));
        let reviewing =
            Reviewing::new(&judge, &excerpts, has_doubts, &file, is_blind, offer.page_bytes);
        self.ask(disk, Inquiry::Reviewing(reviewing));
    }

    /// Takes the answer to [`Self::question`]. An empty one ends the inquiry. If a piece has waited for that
    /// end, says where its download then stands.
    pub fn receive_answer(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        answer: &[u8],
    ) -> Result<Option<Progress>, DownloadError> {
        let Some(Open { inquiry, .. }) = self.asking.open.take() else { return Ok(None) };
        let answer = (!answer.is_empty()).then(|| stored::decode(answer)).transpose();
        match (inquiry, answer.or(Err(DownloadError::Malformed))?) {
            (Inquiry::Gathering(mut gathering), Some(Answer::Gathered(gathered))) => {
                gathering.receive(disk, gathered);
                if gathering.is_over() {
                    return self.end_gathering(disk, holder, gathering).map(Some);
                }
                self.ask(disk, Inquiry::Gathering(gathering));
            }
            // A list without its basis is better than an old one.
            (Inquiry::Gathering(it), _) => return self.end_gathering(disk, holder, it).map(Some),
            (Inquiry::Reviewing(mut reviewing), Some(Answer::Preview(preview))) => {
                self.receive_preview(disk, holder, &mut reviewing, preview)?;
                self.ask(disk, Inquiry::Reviewing(reviewing));
            }
            (Inquiry::Reviewing(mut it), Some(Answer::TooLarge))
                if self.held.has_edition(it.edition) =>
            {
                it.pages.pop();
                self.ask(disk, Inquiry::Reviewing(it));
            }
            (Inquiry::Reviewing(_), _) => {}
        }
        Ok(None)
    }

    /// Takes the piece that has waited, unless its basis can no longer be had.
    fn end_gathering(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        gathering: Gathering,
    ) -> Result<Progress, DownloadError> {
        if gathering.is_outdated && self.asking.retries < RETRIES_MAX {
            self.asking.retries += 1;
            return Ok(Progress::More);
        }
        let request = self.download_state.request().clone();
        let piece = Piece::decode(&request, &gathering.last_piece)?;
        let progress =
            self.take_piece(disk, holder, &request, &piece, &gathering.last_piece, true)?;
        if progress == Progress::Done {
            gathering.finish(disk, holder.state(request.relation).dead());
        }
        Ok(progress)
    }

    fn receive_preview(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        Reviewing { edition, pages, previews }: &mut Reviewing,
        mut preview: Preview,
    ) -> Result<(), DownloadError> {
        let is_held = self.held.has_edition(*edition);
        let app = if is_held { &self.held } else { &self.source };
        preview.state.check(app, edition.relation).or(Err(DownloadError::Malformed))?;
        // The counts come first, since they decide whether a row with another cap is still listed.
        self.store_levels(disk, holder, preview.state.bounds().clone());
        let page = pages.pop().expect("it was asked");
        if !is_held {
            previews.merge(&preview);
            if !pages.is_empty() {
                return Ok(());
            }
            preview = std::mem::take(previews);
        }
        let gone = self.judge(holder, is_held).gone(&page.wanted, &preview);
        let digests =
            gone.into_iter().map(|(carrier, it)| (carrier, digest(carrier, it))).collect();
        self.hide(disk, holder, &preview.seen, digests);
        Ok(())
    }

    /// Judges by previews of the edition that `is_held`, or else of the one that is being fetched.
    fn judge<'a>(&'a self, holder: &'a Holder, is_held: bool) -> Judge<'a> {
        Judge {
            holder,
            relation: self.archive.relation(),
            held: &self.held,
            previewed: if is_held { &self.held } else { &self.source },
            frontier: self.applied_frontier(),
            memberships: self.slice.memberships(),
        }
    }

    fn ask(&mut self, disk: &mut dyn Storage, inquiry: Inquiry) {
        let question = inquiry.question(disk).map(|it| stored::encode(&it));
        self.asking.open = question.map(|question| Open { inquiry, question });
    }
}
