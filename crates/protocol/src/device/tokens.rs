//! The tokens, and the games' SQL files, under which the writes in the outbox were saved.
//!
//! After a change of role or claims, the device shows the earlier token beside its present one, and edges
//! judge the earlier writes by that. So a change strands nothing, and takes no new writer.
//!
//! Cost: one stored token for each change, until the writes under it are folded.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::App;
use serde::{Deserialize, Serialize};

use super::{Device, DeviceError, Identity, grants, outbox::Outbox};
use crate::{OpenError, Run, Storage, VersionId, storage::Space, stored};

/// Oldest first. Each stands for the writes up to the next.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SavedTokens(Vec<SavedToken>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedToken {
    /// How many updates the device had saved before the first under this token.
    after: u64,
    pub role: String,
    claims_digest: u64,
    pub text: String,
    /// The true token is not known, since an earlier release saved the writes, or the disk was damaged.
    /// Or the cluster may have lost the SQL file that allowed them.
    /// This one may get them taken, but not refused for good.
    pub is_assumed: bool,
    /// The file of the game that saved the writes, and those that the device followed at each reset since.
    /// Only a cluster that has them all may refuse the writes. They are stored apart, and if they are lost
    /// an assumed token stays so.
    #[serde(skip)]
    pub files: BTreeSet<VersionId>,
}

impl SavedToken {
    /// Whether the writes were really saved under it.
    pub fn is_known(&self) -> bool {
        !self.is_assumed || !self.files.is_empty()
    }

    /// Whether no other file than this `game`'s may have allowed the writes.
    pub fn is_only_of(&self, game: VersionId) -> bool {
        !self.is_assumed && self.files.iter().eq([&game])
    }

    /// Whether it gives the same rights as `identity`'s token.
    pub fn is_like(&self, identity: &Identity) -> bool {
        self.role == identity.role
            && (!self.text.is_empty() && self.text == identity.token
                || self.claims_digest == identity.claims.digest())
    }
}

impl SavedTokens {
    pub fn open(
        disk: &mut dyn Storage,
        app: &App,
        identity: &Identity,
        outbox: &Outbox,
    ) -> Result<Self, OpenError> {
        let stored = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let mut tokens: Self = stored.or(Err(OpenError::Damaged("tokens")))?.unwrap_or_default();
        let files = disk.get(&files_key()).map(|record| stored::decode(&record)).transpose();
        let mut files: BTreeMap<u64, _> =
            files.or(Err(OpenError::Damaged("tokens")))?.unwrap_or_default();
        let mut has_guessed = false;
        for token in &mut tokens.0 {
            token.files = files.remove(&token.after).unwrap_or_default();
            // Storage version 10 did not note the game. If writes wait, it is the last that synced.
            if !token.is_assumed && token.files.is_empty() {
                let last = grants::last_to_hear(disk).unwrap_or(app.digest());
                has_guessed = token.files.insert(file_of_game(last));
            }
        }
        if has_guessed {
            tokens.save(disk);
        }
        // A salvaged record may be older than the tokens.
        tokens.sweep(disk, outbox);
        if tokens.0.is_empty() && outbox.holds_any(Run { after: 0, last: outbox.saved }) {
            tokens.push(disk, identity, 0, None);
        }
        tokens.renew(disk, identity);
        Ok(tokens)
    }

    /// Notes that the updates after the first `saved` are made under `identity`, by a game with `app`.
    pub fn note_write(
        &mut self,
        disk: &mut dyn Storage,
        app: &App,
        identity: &Identity,
        saved: u64,
    ) {
        let game = file_of_game(app.digest());
        if !self.0.last().is_some_and(|last| last.is_only_of(game) && last.is_like(identity)) {
            self.push(disk, identity, saved, Some(game));
        }
    }

    /// Has the writes so far refused for good only by a cluster that has the `followed` file.
    pub fn doubt(&mut self, disk: &mut dyn Storage, followed: VersionId) {
        for token in self.0.iter_mut().filter(|it| it.is_known()) {
            token.is_assumed = true;
            token.files.insert(followed);
        }
        self.save(disk);
    }

    /// The token of the update that follows the first `saved`.
    pub fn at(&self, saved: u64) -> Option<&SavedToken> {
        self.0.iter().rfind(|token| token.after <= saved)
    }

    /// How many updates the device had saved when it next changed its token, after the first `saved`.
    pub fn next_change(&self, saved: u64) -> u64 {
        self.0.iter().map(|token| token.after).find(|&after| saved < after).unwrap_or(u64::MAX)
    }

    /// Erases the tokens whose writes have all left the outbox.
    pub fn sweep(&mut self, disk: &mut dyn Storage, outbox: &Outbox) {
        let writes = |it: &SavedToken| Run { after: it.after, last: self.next_change(it.after) };
        let is_needed = Vec::from_iter(self.0.iter().map(|it| outbox.holds_any(writes(it))));
        if is_needed.contains(&false) {
            let mut is_needed = is_needed.into_iter();
            self.0.retain(|_| is_needed.next() == Some(true));
            self.save(disk);
        }
    }

    /// Replaces each token that is like `identity`'s, since edges know a later key for longer.
    fn renew(&mut self, disk: &mut dyn Storage, identity: &Identity) {
        let is_older = |it: &&mut SavedToken| it.text != identity.token && it.is_like(identity);
        let older = Vec::from_iter(self.0.iter_mut().filter(is_older));
        if !older.is_empty() {
            older.into_iter().for_each(|token| token.text.clone_from(&identity.token));
            self.save(disk);
        }
    }

    /// Without the `game` that makes the writes, the token is only assumed.
    fn push(
        &mut self,
        disk: &mut dyn Storage,
        identity: &Identity,
        after: u64,
        game: Option<VersionId>,
    ) {
        let (role, text) = (identity.role.clone(), identity.token.clone());
        let (claims_digest, is_assumed) = (identity.claims.digest(), game.is_none());
        let files = BTreeSet::from_iter(game);
        self.0.push(SavedToken { after, role, claims_digest, text, is_assumed, files });
        self.save(disk);
    }

    fn save(&self, disk: &mut dyn Storage) {
        let known = self.0.iter().filter(|it| !it.files.is_empty());
        match BTreeMap::from_iter(known.map(|it| (it.after, &it.files))) {
            files if files.is_empty() => disk.delete(&files_key()),
            files => disk.put(&files_key(), &stored::encode(&files)),
        }
        if self.0.is_empty() {
            disk.delete(&key())
        } else {
            disk.put(&key(), &stored::encode(self))
        }
    }
}

impl Device {
    /// Takes a new token, which must name the same subject.
    pub fn identify(
        &mut self,
        disk: &mut dyn Storage,
        identity: &Identity,
    ) -> Result<(), DeviceError> {
        self.record.check_subject(identity.subject())?;
        if *identity != self.identity {
            if identity.role != self.identity.role || identity.claims != self.identity.claims {
                self.subscriptions.set_claims(disk, &identity.claims_in_role());
                // The last sync has shown its own writes only as far as they changed the old slices.
                self.unreflected.widen();
                self.unreflected.save(disk);
                self.record.outdate_plans();
            }
            self.identity.clone_from(identity);
            self.tokens.renew(disk, identity);
            self.retries_waiting = true;
            self.fetch_inputs(disk);
            self.conclude(disk);
        }
        Ok(())
    }
}

/// A game does not know its file's number in the cluster.
pub(super) fn file_of_game(digest: u64) -> VersionId {
    VersionId { number: 0, digest }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"tokens"])
}

fn files_key() -> Vec<u8> {
    Space::Device.key(&[b"files of tokens"])
}
