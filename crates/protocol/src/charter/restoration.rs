//! The order of charters: by their restore first, and only then part by part.
//!
//! A restore goes back to a backup, so the layouts and tenures after it use the same numbers as those
//! that it undid. Folders, witnesses and machines that were off still remember the undone ones.
//!
//! Invariant: a charter from before a restore changes no seat, ledger, SQL file or link after it.
//! It only goes on refusing the subjects that it refused, and keeps its word on token keys and issuers.

use std::cmp::Ordering;

use driftwood_lattice::Lattice;

use super::{Charter, Issuer, Revocations};

impl Lattice for Charter {
    fn merge(&mut self, other: &Self) -> bool {
        match self.restoration.cmp(&other.restoration) {
            Ordering::Equal => self.amend(other),
            Ordering::Greater => self.amend(&other.lasting_trust()),
            Ordering::Less => {
                let lasting = self.lasting_trust();
                self.clone_from(other);
                self.amend(&lasting);
                true
            }
        }
    }
}

impl Charter {
    /// Whether its restore undoes the one with this number.
    pub fn undoes(&self, restoration: u64) -> bool {
        super::undoes(self.restoration, &self.restores.undone, restoration)
    }

    /// The parts that no restore undoes. A readmission is undone, or it could outrank a later revocation.
    pub fn lasting(&self) -> Self {
        Self { revoked: self.revoked.refusals(), ..self.lasting_trust() }
    }

    /// Those of them that only grow with the charter, as a merge needs. A readmission shrinks the refusals.
    fn lasting_trust(&self) -> Self {
        Self {
            keys: self.keys.lasting(),
            issuers: self.issuers.clone(),
            revoked: Revocations::default().with_floor(self.revoked.floor_s()),
            endorsements: self.endorsements.lasting(),
            ..Self::default()
        }
    }

    /// Accepts tokens that `key` signs too. It comes after every key from before the last restore,
    /// including those that this charter has never heard of.
    pub fn add_token_key(&mut self, key: &str) {
        let restored_s = u32::try_from(self.restoration / 1000).unwrap_or(u32::MAX);
        self.keys.add_token_key_from(restored_s.min(u32::MAX - u32::from(u16::MAX)), key);
    }

    /// Trusts `iss` as `issuer` says, or with `None`, no longer. That outranks every change from before
    /// the last restore, in the same way. `now_ms` counts from 1970.
    pub fn set_issuer(&mut self, iss: &str, issuer: Option<Issuer>, now_ms: u64) {
        self.issuers.set(self.restoration, iss, issuer, now_ms);
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::laws;

    use super::*;
    use crate::{EdgeId, Endorsement, Layout, MemberRecord};

    fn endorsed(mut charter: Charter) -> Charter {
        let subject = charter.guarded_parts();
        charter.endorsements.merge(&Endorsement { proof: subject.clone(), subject }.into());
        charter
    }

    fn backed_up() -> Charter {
        let mut charter = Charter::from(Layout::for_edges(6));
        charter.add_token_key("leaked");
        endorsed(charter)
    }

    fn undone() -> Charter {
        let mut charter = backed_up();
        charter.layout = charter.layout.without(EdgeId(5)).unwrap();
        charter.keys.expelled.insert(EdgeId(5));
        charter.roster.raise(EdgeId(1), &MemberRecord { tenure: 1 << 32, ..Default::default() });
        (charter.keys.generation, charter.keys.generation_floor) = (1, 1);
        charter.secrets.add_seal_key("seal");
        charter.add_token_key("second");
        charter.keys.drop_token_keys_before("second");
        charter.revoked.revoke("thief", 100);
        endorsed(charter)
    }

    fn restored() -> Charter {
        Charter { restoration: 1_000_000, ..backed_up() }
    }

    #[test]
    fn a_charter_from_before_a_restore_gives_only_its_refusals_and_they_spread() {
        let mut merged = undone().joined(&restored());
        merged.amend(&undone().lasting());
        let heard = restored().joined(&restored().vet(&merged, |it| it.proof == it.subject));
        assert_eq!(heard, merged);
        assert_eq!(heard.era(), restored().era());
        assert!(heard.keys.expelled.is_empty() && heard.secrets.is_empty());
        assert_eq!(heard.keys.generation_floor, 0);
        assert!(heard.keys.token_keys().eq(["second"]) && heard.revoked.contains("thief"));
        let again = Charter { restoration: 2_000_000, ..undone() };
        laws::check(&[backed_up(), undone(), restored(), again]).unwrap();
    }

    #[test]
    fn a_readmission_from_before_a_restore_lifts_no_later_revocation() {
        let (mut readmitted, mut revoked) = (undone(), restored());
        readmitted.revoked.readmit("thief");
        revoked.revoked.revoke("thief", 90);
        revoked.amend(&readmitted.lasting());
        assert!(revoked.joined(&readmitted).revoked.contains("thief"));
        laws::check(&[undone(), readmitted, restored(), revoked]).unwrap();
    }

    #[test]
    fn an_issuers_removal_outlasts_a_restore_and_one_after_it_outranks_all_before() {
        let with = |mut charter: Charter, changes: &[bool]| {
            changes.iter().for_each(|it| charter.set_issuer("login", it.then(Issuer::default), 0));
            endorsed(charter)
        };
        let is_trusted = |own: &Charter, other: &Charter| {
            let heard = own.vet(&own.joined(other), |it| it.proof == it.subject);
            own.joined(&heard).issuers.get("login").is_some()
        };
        let added = with(backed_up(), &[true]);
        let restored = Charter { restoration: 1_000_000, ..added.clone() };
        let (removed, again) = (with(added.clone(), &[false]), with(added, &[false, true]));
        let removed_later = with(restored.clone(), &[false]);
        assert!(!is_trusted(&restored, &removed) && is_trusted(&restored, &again));
        assert!(!is_trusted(&removed_later, &again));
        laws::check(&[restored, removed, again, removed_later]).unwrap();
    }

    #[test]
    fn a_rotation_after_a_restore_drops_the_keys_that_the_backup_never_had() {
        let mut charter = restored();
        charter.add_token_key("new");
        charter.keys.drop_token_keys_before("new");
        assert!(charter.joined(&undone()).keys.token_keys().eq(["new"]));
    }
}
