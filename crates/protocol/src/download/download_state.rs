//! What a device asks next, and when it may apply what it has.
//!
//! A round whose pieces all came from one frontier is *steady*: with what the device had before,
//! it is a whole state. Any other round is *torn*, and may hold half of an edit. Another round
//! follows, from the intersection of the pieces' frontiers, and mends it if it is steady and its
//! frontier covers them all. Each torn round doubles the size of a piece, so that a download ends
//! however often the relation changes: a round of one piece is always steady. Another round also follows one
//! during which a bound changed.
//!
//! A round that was resumed after many edits has those in its [`NewerPart`]. So the next round asks
//! only for the steps before that part, and the two together count as one round.

use driftwood_flow::Edition;
use driftwood_lattice::{Dot, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    Cursor, Piece, Request,
    request::{Resume, Told, Wanted, abridge},
};

/// A part of a round counts as newer if it leads by an edit for each so many bytes of a piece.
/// Fewer edits cost less to fetch twice than the round that would spare them.
const PIECE_BYTES_PER_EDIT: u32 = 16 << 10;

/// The downloads of one relation by one device, without the rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadState {
    /// What the device had when this download began.
    cursor: Cursor,
    /// The size of this download's first pieces.
    piece_bytes: u32,
    /// Whether the device has large values from another edition.
    has_values: bool,
    /// The frontier that this round's requests tell.
    from: DotSet,
    request: Request,
    round: Option<Round>,
    /// The edits of which torn rounds may have brought a part.
    torn: DotSet,
    /// It is stored after the rest, since a download is right without it.
    #[serde(skip)]
    newer: Option<NewerPart>,
}

/// The pieces of a round since its frontier took its greatest leap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct NewerPart {
    first_step: u16,
    /// How many edits that leap had.
    lead: u64,
    pieces: Round,
    /// Their round is over, and the present one fetches what the earlier steps lack.
    is_whole: bool,
}

/// What to do after a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Apply this download's pieces, all at once.
    Apply,
    /// Keep the piece, and ask again.
    Continue,
    /// Forget this download's pieces, and ask again. It began at an edge that knew more than the
    /// one that answers now.
    Restart,
}

/// How much of a view a device holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Extent {
    WholeView,
    Slice,
}

/// The pieces of a round so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Round {
    /// What holds of every piece.
    least: Cursor,
    /// The union of their frontiers.
    most: DotSet,
    /// The wanted values that the edge did not have.
    refused: Vec<Dot>,
}

impl DownloadState {
    /// The download state of a device that has `cursor`, in pieces of about [`Request::PIECE_BYTES`].
    pub fn new(edition: Edition, cursor: Cursor) -> Self {
        Self::open(edition, cursor, Request::PIECE_BYTES)
    }

    /// The same from the start of the download, in pieces of about `piece_bytes`.
    pub fn with_piece_bytes(self, piece_bytes: u32) -> Self {
        let mut download_state = Self { piece_bytes, ..self };
        download_state.start_over();
        download_state
    }

    /// The same from nothing, for a device that keeps its large values and asks for any that it lacks.
    pub fn anew_with_values(&self) -> Self {
        self.moved_to(self.request.edition(), Cursor::default(), true)
    }

    /// The download state of the same device, from `cursor` in another edition.
    pub(super) fn moved_to(&self, edition: Edition, cursor: Cursor, has_values: bool) -> Self {
        let mut download_state =
            Self { has_values, ..Self::open(edition, cursor, self.piece_bytes) };
        download_state.start_over();
        download_state
    }

    fn open(edition: Edition, cursor: Cursor, piece_bytes: u32) -> Self {
        let request = Request::first(edition, cursor.clone(), piece_bytes);
        let from = told_by(&request, cursor.frontier.clone());
        Self {
            cursor,
            piece_bytes,
            has_values: false,
            from,
            request,
            round: None,
            torn: DotSet::default(),
            newer: None,
        }
    }

    /// What to ask, at any edge, any number of times.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// What the device had after its last [`Next::Apply`].
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Moves past `piece`, which answers [`Self::request`].
    ///
    /// At the end of a round it calls `lacking` for the names of the values that the device does
    /// not have, and that this download's derivations need, unless one of their dots has died.
    pub fn advance(&mut self, piece: &Piece<'_>, lacking: impl FnOnce() -> Vec<Dot>) -> Next {
        self.advance_as(Extent::WholeView, piece, lacking, true)
    }

    /// The same for a piece of a [slice](super::slice). After an edge that is behind, the cursor is
    /// that edge's, so the caller can tell that the download lacks what it has shown.
    pub fn advance_slice(&mut self, piece: &Piece<'_>, lacking: impl FnOnce() -> Vec<Dot>) -> Next {
        self.advance_as(Extent::Slice, piece, lacking, true)
    }

    /// As [`Self::advance`], but unless the download `may_end`, another round takes the place of [`Next::Apply`].
    pub(super) fn advance_or_hold(
        &mut self,
        piece: &Piece<'_>,
        lacking: impl FnOnce() -> Vec<Dot>,
        may_end: bool,
    ) -> Next {
        self.advance_as(Extent::WholeView, piece, lacking, may_end)
    }

    /// The same for a piece of a slice.
    pub(super) fn advance_slice_or_hold(
        &mut self,
        piece: &Piece<'_>,
        lacking: impl FnOnce() -> Vec<Dot>,
        may_end: bool,
    ) -> Next {
        self.advance_as(Extent::Slice, piece, lacking, may_end)
    }

    fn advance_as(
        &mut self,
        extent: Extent,
        piece: &Piece<'_>,
        lacking: impl FnOnce() -> Vec<Dot>,
        may_end: bool,
    ) -> Next {
        let Some(reached) = piece.reached(&self.from) else {
            self.from = abridge(std::mem::take(&mut self.from), Request::TOLD_BYTES_MAX);
            self.request.cursor.frontier = Told::Whole(self.from.clone());
            return Next::Continue;
        };
        if extent == Extent::WholeView {
            self.note_leap(&reached, piece);
        }
        let mut round = match self.round.take() {
            Some(round) => round.and(reached),
            None => Round::new(reached, piece),
        };
        // A pack's later parts come unasked, so its round cannot end early.
        let is_met = |it: &mut NewerPart| {
            it.is_whole
                && !piece.is_from_pack()
                && piece.resume() >= Some(Resume::Records(it.first_step))
        };
        let newer = self.newer.take_if(is_met);
        let needs_tail = newer.is_some() || piece.is_from_pack();
        if let Some(NewerPart { pieces, .. }) = newer {
            round = round.and(pieces.least);
            round.most.merge(&pieces.most);
        } else if let Some(resume) = piece.resume() {
            self.request.resume = resume;
            self.request.wanted = Wanted::default();
            self.round = Some(round);
            return Next::Continue;
        }
        if needs_tail {
            // What is lacking can be told only after the tail, which may bring it or kill its row.
            // The tail may also be what mends a torn round, if the pack is older than that.
            let unmended = self.torn.difference(&round.most);
            self.torn = self.torn.intersection(&round.most);
            let next = self.end_round(extent, round, &[], false);
            if next == Next::Continue {
                self.torn.merge(&unmended);
            }
            return next;
        }
        let mut lacking = lacking();
        lacking.sort_unstable();
        lacking.dedup();
        // If the pieces' bounds differ, some are old. The download may have been resumed days later.
        let has_current_bounds = round.least.bounds.is_some();
        self.end_round(extent, round, &lacking, has_current_bounds && may_end)
    }

    /// Adds `piece`, which has `reached` that cursor, to the newer part of its round, or begins one with it.
    fn note_leap(&mut self, reached: &Cursor, piece: &Piece<'_>) {
        let (Some(round), Resume::Records(first_step), None) =
            (&self.round, self.request.resume, self.request.until_step)
        else {
            return;
        };
        let lead = reached.frontier.difference(&round.most).len();
        let least_lead = u64::from(self.piece_bytes / PIECE_BYTES_PER_EDIT);
        let newer = self.newer.take();
        self.newer = if lead > newer.as_ref().map_or(least_lead, |it| it.lead) {
            let pieces = Round::new(reached.clone(), piece);
            Some(NewerPart { first_step, lead, pieces, is_whole: false })
        } else {
            newer.map(|it| NewerPart { pieces: it.pieces.and(reached.clone()), ..it })
        };
    }

    pub(super) fn newer_part(&self) -> Option<&NewerPart> {
        self.newer.as_ref()
    }

    pub(super) fn set_newer_part(&mut self, part: NewerPart) {
        self.request.until_step = part.is_whole.then_some(part.first_step);
        self.newer = Some(part);
    }

    /// The frontier that this round's requests tell.
    pub(super) fn told(&self) -> &DotSet {
        &self.from
    }

    /// Goes back to the first request of this download.
    pub(super) fn start_over(&mut self) {
        (self.round, self.torn) = (None, DotSet::default());
        self.request.piece_bytes = self.piece_bytes;
        self.begin_round(self.cursor.clone());
    }

    fn end_round(
        &mut self,
        extent: Extent,
        round: Round,
        lacking: &[Dot],
        is_current: bool,
    ) -> Next {
        let Round { least: mut cursor, most, refused } = round;
        let steady = cursor.frontier == most;
        let stuck = || refused.iter().any(|name| lacking.binary_search(name).is_ok());
        if steady && cursor.bounds.is_none() {
            self.double_pieces();
        }
        if !(steady && self.from.covers(&most)) {
            // Earlier rounds have staged these edits. Nobody has joined them with any that their edge lacked.
            self.torn.merge(&self.from.difference(&self.cursor.frontier));
        }
        if !steady {
            self.torn.merge(&most);
            self.double_pieces();
        } else if !most.covers(&std::mem::take(&mut self.torn)) || stuck() {
            self.double_pieces();
            self.begin_round(self.cursor.clone());
            return Next::Restart;
        }
        // An edge that is behind takes nothing from a whole view. From a slice it takes the rows that it lacks.
        let is_behind = self.from != cursor.frontier && self.from.covers(&cursor.frontier);
        if is_behind && extent == Extent::WholeView {
            (cursor.frontier, cursor.position) = (self.from.clone(), None);
        }
        if steady && is_current && lacking.is_empty() {
            (self.cursor, self.has_values) = (cursor, false);
            self.start_over();
            return Next::Apply;
        }
        let newer = self.newer.take().filter(|it| !it.is_whole);
        self.begin_round(cursor);
        match newer {
            // The earlier steps may bring the values that are lacking.
            Some(part) => self.set_newer_part(NewerPart { is_whole: true, ..part }),
            None => self.request.wanted = Wanted::new(lacking),
        }
        Next::Continue
    }

    fn begin_round(&mut self, cursor: Cursor) {
        let frontier = cursor.frontier.clone();
        self.newer = None;
        self.request = Request::first(self.request.edition(), cursor, self.request.piece_bytes);
        self.from = told_by(&self.request, frontier);
        // Later rounds take values as they come, or constant edits would leave one lacking for ever.
        self.request.has_values = self.has_values && self.from.is_empty();
    }

    fn double_pieces(&mut self) {
        let doubled = self.request.piece_bytes.max(1).saturating_mul(2);
        self.request.piece_bytes = doubled.min(Request::PIECE_BYTES_MAX);
    }
}

/// What `request`, which was made from `frontier`, tells of it.
fn told_by(request: &Request, frontier: DotSet) -> DotSet {
    match &request.cursor.frontier {
        Told::Whole(told) => told.clone(),
        Told::Digest(_) => frontier,
    }
}

impl Round {
    fn new(least: Cursor, piece: &Piece<'_>) -> Self {
        Self { most: least.frontier.clone(), least, refused: piece.refused().collect() }
    }

    fn and(mut self, piece: Cursor) -> Self {
        self.most.merge(&piece.frontier);
        let Cursor { frontier, position, bounds } = self.least;
        // A later piece may be the older, if it is from a pack.
        let in_one_run = position.zip(piece.position).filter(|(one, other)| one.run == other.run);
        self.least = Cursor {
            frontier: frontier.intersection(&piece.frontier),
            position: in_one_run
                .map(|(one, other)| if other.tick < one.tick { other } else { one }),
            bounds: bounds.filter(|_| bounds == piece.bounds),
        };
        self
    }
}
