//! An edge's answers about the [basis](crate::basis) of a device's view.
//!
//! Invariant: a device learns only rows and bounds that a download of the view could bring it.
//! Cost: at most [`BUDGET_BYTES`] for a question, and each is charged to its subject.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_flow::{App, Claims, Edition, Excerpt, Previewed, RelationId};
use driftwood_lattice::{DotSet, Lattice};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Millis, SqlFile,
    basis::{Answer, EncryptedFile, Gather, Gathered, Question, Review, Subject},
    edge::State,
    relay::EncryptedEdit,
    stored, version,
};

/// What one preview may look at and build: some 200,000 derivations, or 2,000,000 rows that it passes over.
const BUDGET_BYTES: u64 = 64 << 20;
/// A subject owes a millisecond for this much of a budget, which takes about 10 µs.
const BUDGET_BYTES_PER_MS: u64 = 4 << 10;
/// And for this many bytes of a question or an answer, or this many dots that it lists.
const BYTES_PER_MS: u64 = 256;
/// The price of any question.
const QUESTION_MS: Millis = 20;
const ANSWER_BYTES_MAX: usize = 8 << 20;
/// About the most excerpts in one answer.
const ROOM_BYTES_MAX: usize = 1 << 20;

/// The first byte of what is encrypted. Relayed edits and files begin with 1 and 2.
const IS_EXCERPT: u8 = 3;
const IS_FILE: u8 = 4;

/// The encoded answer to an encoded `question`, and its price. The answer is empty if there is none.
pub(super) fn answer(
    question: &[u8],
    role: &str,
    claims: &Claims,
    state: &mut State,
) -> (Bytes, Millis) {
    let mut asker = Asker { role, claims, state, price_ms: QUESTION_MS };
    let answer = stored::decode(question).ok().and_then(|Question { relation, form, subject }| {
        let edition = Edition { relation, form };
        match subject {
            Subject::Gather(gather) => asker.gather(edition, &gather).map(Answer::Gathered),
            Subject::Review(review) => asker.review(edition, &review),
        }
    });
    let answer = answer.map(|it| stored::encode(&it)).unwrap_or_default();
    let price_ms = asker.price_ms + (question.len() + answer.len()) as u64 / BYTES_PER_MS;
    let fits = answer.len() <= ANSWER_BYTES_MAX;
    (if fits { answer } else { stored::encode(&Answer::TooLarge) }, price_ms)
}

struct Asker<'a> {
    role: &'a str,
    claims: &'a Claims,
    state: &'a mut State,
    price_ms: Millis,
}

impl Asker<'_> {
    fn may_ask(&self, app: &App, edition: Edition) -> bool {
        app.has_edition(edition) && app.may_read(self.role, edition.relation)
    }

    fn gather(&mut self, edition: Edition, gather: &Gather) -> Option<Gathered> {
        let State { edits, amendments, .. } = &*self.state;
        let (replica, version) = (edits.safe.replica(), &amendments.safe_version);
        self.may_ask(replica.app(), edition).then_some(())?;
        let named = gather.listed.intersection(replica.catalog().seen());
        // Even encrypted, a row of another slice would show its length.
        let own = edits.safe.slice_dots(edition.relation, self.claims);
        let listed = own.map_or_else(|| named.clone(), |own| own.intersection(&named));
        let is_due = |dot| !edits.unsettled.is_settled(dot) && !gather.gathered.contains(dot);
        let mut due = replica.excerpts(edition.relation, &listed, &gather.frontier, &is_due);
        let mut excerpts = Vec::new();
        while excerpts.len() < ROOM_BYTES_MAX.min(gather.room_bytes as usize)
            && let Some(excerpt) = due.next()
        {
            excerpts.extend(self.encrypt(IS_EXCERPT, &excerpt.dots(), &excerpt)?);
        }
        let has_died =
            |&table: &RelationId| replica.catalog().table(table).dead().intersects(&listed);
        let mut file = None;
        if edits.unsettled.is_file_too_large() && gather.file != Some(version.id()) {
            let bytes = self.encrypt(IS_FILE, &DotSet::new(), &SqlFile::from(version))?;
            file = Some(EncryptedFile { version: version.id(), bytes });
        }
        self.price_ms += listed.len() / BYTES_PER_MS;
        Some(Gathered {
            excerpts: excerpts.into(),
            has_more: due.next().is_some(),
            is_outdated: !replica.catalog().seen().covers(&gather.frontier)
                || listed != named
                || replica.app().variables_of(edition.relation).iter().any(has_died),
            file,
        })
    }

    fn review(&mut self, edition: Edition, review: &Review) -> Option<Answer> {
        let own = Some(self.state.edits.safe.replica().app().clone());
        let app = own.filter(|it| it.has_edition(edition)).or_else(|| self.later_app(&review.file));
        let app = app.filter(|it| self.may_ask(it, edition))?;
        let excerpts = EncryptedEdit::split(&review.excerpts);
        let excerpts: Vec<Excerpt> =
            excerpts.filter_map(|it| self.open(IS_EXCERPT, &it.0)).collect();
        let (replica, mut left) = (self.state.edits.safe.replica(), BUDGET_BYTES);
        let Review { wanted, with_tallies, .. } = review;
        let previewed = Previewed { app: &app, relation: edition.relation, claims: self.claims };
        let preview = replica.preview(previewed, &excerpts, wanted, *with_tallies, &mut left);
        self.price_ms += (BUDGET_BYTES - left) / BUDGET_BYTES_PER_MS;
        Some(preview.map_or(Answer::TooLarge, Answer::Preview))
    }

    /// The application in an encrypted `file`. An earlier one than the edge's may grant what is now forbidden.
    fn later_app(&mut self, file: &[u8]) -> Option<Arc<App>> {
        let file: SqlFile = self.open(IS_FILE, &EncryptedEdit::split(file).next()?.0)?;
        (file.id > self.state.amendments.safe_version.id()).then_some(())?;
        let app = version::compile(&file.sql).ok()?;
        Some(self.state.edits.unsettled.last_previewed.insert(app).clone())
    }

    fn encrypt(&self, kind: u8, dots: &DotSet, value: &impl Serialize) -> Option<Bytes> {
        let State { edits, amendments, .. } = &*self.state;
        let plain = [&[kind][..], &stored::encode(value)].concat();
        edits.unsettled.encrypt_padded(dots, plain, amendments.charter.restoration)
    }

    fn open<T: DeserializeOwned>(&self, kind: u8, encrypted: &EncryptedEdit) -> Option<T> {
        let State { edits, amendments, .. } = &*self.state;
        let plain = edits.unsettled.open_any(encrypted, amendments.charter.restoration)?;
        stored::decode_padded(plain.strip_prefix(&[kind])?).ok()
    }
}
