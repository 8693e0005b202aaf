//! The questions about a relation's [basis](crate::basis) that go with one download, a page at a time.
//!
//! An inquiry is only in memory. Excerpts are stored as they come, so gathering resumes in the next sync.
//! A review starts again, since its edge may have removed more.
//! Cost: a pass over the held derivations, and one more for each page of a review.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{Derivation, Edition, Judge, Preview};
use driftwood_lattice::{DotRun, DotSet, Lattice};

use super::basis::{Basis, Head, StoredExcerpt};
use crate::{
    Storage, VersionId,
    basis::{EncryptedFile, Gather, Gathered, QUESTION_BYTES_MAX, Question, Review, Subject},
    download::{Request, abridge},
    wire,
};

/// About what a run of dots takes in a question, with that of the excerpt which has it.
const RUN_BYTES: usize = 8;
/// About what a derivation takes in a question and its answer.
const DERIVATION_BYTES: usize = 48;

/// What an edge that takes questions has said beside its pieces.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// The edge has every edit that the device has shown, in any relation.
    pub is_covered: bool,
    /// That of the edge's [`Overflow`](crate::Overflow), unless the device carries all that is unsettled.
    pub key_id: Option<u64>,
    /// The SQL file that the device follows.
    pub version: VersionId,
    /// About the most bytes in a question or an answer.
    pub page_bytes: usize,
}

pub(super) enum Inquiry {
    Gathering(Gathering),
    Reviewing(Reviewing),
}

pub(super) struct Gathering {
    edition: Edition,
    frontier: DotSet,
    /// The dots of all derivations that the download will leave.
    listed: Vec<DotRun>,
    /// How many of those runs are dealt with.
    done: usize,
    page_bytes: usize,
    /// What to store at the end, unless some row was outdated.
    head: Head,
    file: Option<EncryptedFile>,
    pub is_outdated: bool,
    /// It ends the download.
    pub last_piece: Bytes,
}

pub(super) struct Reviewing {
    pub edition: Edition,
    /// Last first.
    pub pages: Vec<Review>,
    /// The answers so far, if they are of another edition than the held one.
    pub previews: Preview,
}

impl Inquiry {
    /// What to ask next, unless it is over.
    pub fn question(&self, disk: &mut dyn Storage) -> Option<Question> {
        let (Edition { relation, form }, subject) = match self {
            Self::Gathering(it) => (it.edition, Subject::Gather(it.next(disk)?)),
            Self::Reviewing(it) => (it.edition, Subject::Review(it.pages.last()?.clone())),
        };
        Some(Question { relation, form, subject })
    }
}

impl Gathering {
    pub fn new(
        edition: Edition,
        listed: &DotSet,
        frontier: &DotSet,
        head: Head,
        page_bytes: usize,
        last_piece: Bytes,
    ) -> Self {
        let frontier = abridge(frontier.clone(), Request::TOLD_BYTES_MAX);
        let (listed, (done, file, is_outdated)) = (listed.runs().collect(), Default::default());
        Self { edition, frontier, listed, done, page_bytes, head, file, is_outdated, last_piece }
    }

    pub fn is_over(&self) -> bool {
        self.done == self.listed.len()
    }

    fn page(&self) -> &[DotRun] {
        self.listed[self.done..].chunks(self.page_bytes / RUN_BYTES).next().unwrap_or_default()
    }

    fn next(&self, disk: &mut dyn Storage) -> Option<Gather> {
        let basis = Basis(self.edition.relation);
        let listed =
            Some(DotSet::from_iter(self.page().iter().copied())).filter(|it| !it.is_empty())?;
        let excerpts = basis.excerpts(disk);
        let dots = excerpts.iter().map(|it| &it.dots).filter(|dots| dots.intersects(&listed));
        Some(Gather {
            gathered: abridge(DotSet::join_all(dots), Request::TOLD_BYTES_MAX),
            listed,
            frontier: self.frontier.clone(),
            file: (self.file.as_ref().map(|it| it.version))
                .or_else(|| Some(basis.file(disk)?.version)),
            room_bytes: self.page_bytes as u32,
        })
    }

    pub fn receive(&mut self, disk: &mut dyn Storage, gathered: Gathered) {
        let has_news = Basis(self.edition.relation).add(disk, &gathered.excerpts);
        self.file = gathered.file.or(self.file.take());
        self.is_outdated |= gathered.is_outdated;
        // Without news, the same question would get the same answer for ever.
        self.done += if gathered.has_more && has_news { 0 } else { self.page().len() };
    }

    /// Drops what only the earlier rows needed, now that the download is shown. `dead` are its removed dots.
    pub fn finish(self, disk: &mut dyn Storage, dead: &DotSet) {
        let basis = Basis(self.edition.relation);
        basis.prune(disk, &DotSet::from_iter(self.listed.iter().copied()), dead);
        self.file.as_ref().inspect(|file| basis.set_file(disk, file));
        if self.is_over() && !self.is_outdated {
            basis.set_head(disk, &self.head);
        }
    }
}

impl Reviewing {
    /// Asks about the derivations that rest on one of `excerpts`, or of which the device `has_doubts`.
    /// `file` is for an edge that lacks the edition. If the download has not brought the whole tallies of
    /// that edition, it `needs_tallies`.
    pub fn new(
        judge: &Judge<'_>,
        excerpts: &[StoredExcerpt],
        has_doubts: impl Fn(&Derivation) -> bool,
        file: &Bytes,
        needs_tallies: bool,
        page_bytes: usize,
    ) -> Self {
        // The latest excerpt that has a dot.
        let places = excerpts
            .iter()
            .enumerate()
            .flat_map(|(at, it)| it.dots.iter().map(move |dot| (dot, at)));
        let places = foldhash::HashMap::from_iter(places);
        let (mut asked, mut uses) = (Vec::new(), BTreeMap::<usize, usize>::new());
        for (carrier, it) in judge.shown() {
            let needs =
                BTreeSet::from_iter(judge.dots(carrier, it).filter_map(|dot| places.get(&dot)));
            needs.iter().for_each(|&&at| *uses.entry(at).or_default() += 1);
            if !needs.is_empty() || has_doubts(it) {
                asked.push((carrier, it, Vec::from_iter(needs.into_iter().copied())));
            }
        }
        // So the many excerpts of a large table are each sent once, and only those of a small one again.
        asked.sort_by_cached_key(|(carrier, _, needs)| {
            (*carrier, needs.iter().map(|at| (uses[at], *at)).min())
        });

        let (mut asked, mut pages) = (asked.into_iter().peekable(), Vec::new());
        while let Some(&(carrier, ..)) = asked.peek() {
            let (mut derivations, mut sent, mut bytes) = (Vec::new(), BTreeSet::new(), Vec::new());
            while bytes.len() + DERIVATION_BYTES * derivations.len() < page_bytes
                && let Some((_, derivation, needs)) = asked.next_if(|it| it.0 == carrier)
            {
                derivations.push(derivation);
                let new = needs.into_iter().filter(|&at| sent.insert(at));
                new.for_each(|at| bytes.extend_from_slice(&excerpts[at].bytes));
            }
            let page = Review {
                wanted: judge.wanted(carrier, &derivations),
                with_tallies: needs_tallies && pages.is_empty(),
                excerpts: bytes.into(),
                file: file.clone(),
            };
            match wire::size(&page) < QUESTION_BYTES_MAX {
                true => pages.push(page),
                false if judge.is_same_edition() => {}
                false => {
                    pages.clear();
                    break;
                }
            }
        }
        pages.reverse();
        Self {
            edition: judge.previewed.edition(judge.relation),
            pages,
            previews: Preview::default(),
        }
    }
}
