//! The tokens under which the writes in the outbox were saved.
//!
//! After a change of role or claims, the device shows the earlier token beside its present one, and edges
//! judge the earlier writes by that. So a change strands nothing, and takes no new writer.
//!
//! Cost: one stored token for each change, until the writes under it are folded.

use serde::{Deserialize, Serialize};

use super::{Device, DeviceError, Identity, outbox::Outbox};
use crate::{OpenError, Run, Storage, storage::Space, stored};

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
    /// This one may get them taken, but never refused for good.
    pub is_assumed: bool,
}

impl SavedToken {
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
        identity: &Identity,
        outbox: &Outbox,
    ) -> Result<Self, OpenError> {
        let stored = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let mut tokens: Self = stored.or(Err(OpenError::Damaged("tokens")))?.unwrap_or_default();
        // A salvaged record may be older than the tokens.
        tokens.sweep(disk, outbox);
        if tokens.0.is_empty() && outbox.holds_any(Run { after: 0, last: outbox.saved }) {
            tokens.push(disk, identity, 0, true);
        }
        tokens.renew(disk, identity);
        Ok(tokens)
    }

    /// Notes that the updates after the first `saved` are made under `identity`.
    pub fn note_write(&mut self, disk: &mut dyn Storage, identity: &Identity, saved: u64) {
        if self.0.last().is_none_or(|last| last.is_assumed || !last.is_like(identity)) {
            self.push(disk, identity, saved, false);
        }
    }

    /// Has none of the writes so far refused for good.
    pub fn doubt(&mut self, disk: &mut dyn Storage) {
        self.0.iter_mut().for_each(|token| token.is_assumed = true);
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

    fn push(&mut self, disk: &mut dyn Storage, identity: &Identity, after: u64, is_assumed: bool) {
        let (role, text) = (identity.role.clone(), identity.token.clone());
        let claims_digest = identity.claims.digest();
        self.0.push(SavedToken { after, role, claims_digest, text, is_assumed });
        self.save(disk);
    }

    fn save(&self, disk: &mut dyn Storage) {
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
                self.subscriptions.set_claims(disk, &identity.claims);
                self.record.outdate_plans();
            }
            self.identity.clone_from(identity);
            self.tokens.renew(disk, identity);
            self.retries_waiting = true;
            self.conclude(disk);
        }
        Ok(())
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"tokens"])
}
