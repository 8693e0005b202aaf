//! Devices' uploads to an edge that has lost its witness, and whose disk is empty or may be old.
//!
//! Its rules may allow what the cluster has since forbidden. So it stores each upload with
//! its caller, and takes it only once it has the cluster's. The device is told nothing of it meanwhile,
//! and so keeps its writes.
//!
//! Invariant: no held upload counts, shows or leaves this disk before it has been judged.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_flow::{App, Claims};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    admission::{Admitted, Rights},
    calls,
};
use crate::{
    Caller, Charter, LedgerId, Mark, OpenError, SavedUnder, Storage, Updates, Upload, WriterId,
    batch::Batch,
    edge::{Io, State},
    storage::{Space, require},
    stored,
};

/// So many are judged in one turn, which is then no longer than in a storm.
const TURN_UPLOADS_MAX: usize = 64;

pub(in crate::edge) struct Unjudged {
    /// Whether the edge lacks the rules, so that uploads must be held.
    pub is_holding: bool,
    /// It has started on a disk with data and no witness, and has not had the cluster's rules since.
    pub may_have_old_rules: bool,
    keys: BTreeSet<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    subject: String,
    present: Token,
    /// The one that the writes were saved under, if that is another.
    earlier: Option<Token>,
    /// All that could have signed those. The core is not told which of them has.
    signers: BTreeSet<u64>,
    ledger: LedgerId,
    nonce: u64,
    base: Mark,
    updates: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Token {
    role: String,
    claims_json: String,
}

fn prefix() -> Vec<u8> {
    Space::Edge.key(&[b"unjudged"])
}

fn old_rules_key() -> Vec<u8> {
    Space::Edge.key(&[b"old rules"])
}

impl Unjudged {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let mut keys = BTreeSet::new();
        stored::load_each(&prefix(), "unjudged upload", disk, |key, record| {
            keys.insert(key.to_vec());
            stored::decode::<Record>(record).ok().map(drop)
        })?;
        let may_have_old_rules =
            stored::load(&old_rules_key(), "note of old rules", disk)?.unwrap_or(false);
        Ok(Self { is_holding: false, may_have_old_rules, keys })
    }

    pub fn set_old_rules(&mut self, may_be_old: bool, disk: &mut dyn Storage) {
        match (std::mem::replace(&mut self.may_have_old_rules, may_be_old), may_be_old) {
            (false, true) => disk.put(&old_rules_key(), &stored::encode(&true)),
            (true, false) => disk.delete(&old_rules_key()),
            _ => {}
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Whether some could be judged now.
    pub fn is_due(&self) -> bool {
        !self.is_holding && !self.is_empty()
    }

    /// Stores an upload that its own rules allow. A device sends its writes again at each sync, and
    /// more with them, so this replaces the last that began at the same place.
    pub(super) fn hold(&mut self, it: &Admitted, rights: &Rights, charter: &Charter, io: &mut Io) {
        let id = it.batch.id;
        // A device repeats a withdrawal until it is safe.
        if id.run().is_empty() || it.batch.is_note() {
            return;
        }
        let subject = rights.present.subject();
        let record = Record {
            subject: subject.into(),
            present: Token::of(rights.present),
            earlier: rights.earlier().map(Token::of),
            signers: signers(subject, charter),
            ledger: id.ledger,
            nonce: it.nonce,
            base: it.base,
            updates: it.batch.body.clone(),
        };
        let key = [&prefix()[..], &stored::encode(&(id.ledger, id.writer, id.after))].concat();
        io.disk.put(&key, &stored::encode(&record));
        self.keys.insert(key);
        io.note("uploads_held_unjudged");
    }

    /// Takes the next few, if the edge now has the rules, and drops those that these forbid. A device
    /// that may still write sends them again, and then hears which of its writes are declined.
    pub fn take_due(state: &mut State, io: &mut Io) {
        for _ in 0..if state.unjudged.is_due() { TURN_UPLOADS_MAX } else { 0 } {
            let Some(key) = state.unjudged.keys.pop_first() else { return };
            let record = io.disk.get(&key).and_then(|it| stored::decode::<Record>(&it).ok());
            match require(record, "unjudged upload", io.disk).and_then(|it| it.judge(state)) {
                Some((mut batch, updates)) => drop(calls::take(&mut batch, &updates, state, io)),
                None => io.note("unjudged_uploads_dropped"),
            }
            io.disk.delete(&key);
        }
    }
}

/// The held uploads on the disk of an edge that is not running, but for those that only an assumed file
/// could read, which has since given way to `app`.
pub(in crate::edge) fn unjudged_batches(
    app: &App,
    disk: &mut dyn Storage,
) -> Result<Vec<Batch>, OpenError> {
    let mut batches = Vec::new();
    disk.scan(&prefix(), &mut |_, record| {
        batches.push(stored::decode(record).ok().and_then(Record::into_batch));
    });
    let batches: Vec<_> =
        Option::from_iter(batches).ok_or(OpenError::Damaged("unjudged upload"))?;
    let is_declared = |it: &Updates| it.cells().groups().iter().all(|it| it.kind(app).is_some());
    Ok(batches.into_iter().filter(|it| is_declared(&it.1)).map(|it| it.0).collect())
}

impl Record {
    fn judge(self, state: &State) -> Option<(Batch, Updates)> {
        let Self { subject, present, earlier, signers: then, ledger, nonce, base, updates } = self;
        let charter = &state.amendments.charter;
        if charter.revoked.contains(&subject) || !then.is_subset(&signers(&subject, charter)) {
            return None;
        }
        let caller = earlier.and_then(|it| it.caller(&subject));
        let (present, saved_under) =
            (present.caller(&subject)?, SavedUnder { caller, ..SavedUnder::default() });
        let rights = Rights::new(&present, Some(&saved_under));
        let it = rights
            .admit(Upload { ledger, nonce, base, updates, withdrawn: 0 }, state, || Ok(()))
            .ok()?;
        it.declined.is_empty().then_some((it.batch, it.updates))
    }

    fn into_batch(self) -> Option<(Batch, Updates)> {
        let writer = WriterId::of_device(&self.subject, self.nonce);
        let updates = Updates::decode(&self.updates).ok()?;
        let batch = Batch::stamp(self.ledger, writer, self.base, &updates, self.updates);
        Some((batch.ok()?.with_digest(), updates))
    }
}

impl Token {
    fn of(Caller { role, claims }: &Caller) -> Self {
        let claims_json = serde_json::Value::from(claims.named().cloned().unwrap_or_default());
        Self { role: role.clone(), claims_json: claims_json.to_string() }
    }

    fn caller(self, subject: &str) -> Option<Caller> {
        let claims = Claims::from_json(subject, serde_json::from_str(&self.claims_json).ok()?);
        Some(Caller { role: self.role, claims })
    }
}

/// A hash of each key, and of the issuer, whose tokens may name `subject`.
fn signers(subject: &str, charter: &Charter) -> BTreeSet<u64> {
    match charter.issuers.of_subject(subject) {
        Some(issuer) => [xxh3_64(&stored::encode(issuer))].into(),
        None => charter.keys.token_keys().map(|key| xxh3_64(key.as_bytes())).collect(),
    }
}
