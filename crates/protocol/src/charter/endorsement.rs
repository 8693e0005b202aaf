//! Proof that the holder of the CA's key asked for the keys in a charter.
//!
//! Invariant: an edge or a folder that has one endorsement takes no change of keys without one, so a
//! stolen edge cannot spread a key of its own. A cluster from before endorsements has none until its
//! first command, and its edges believe each other until then.
//!
//! Invariant: a [reserved](super::MemberRecord::is_reserved) tenure always needs an endorsement, so
//! the CA's holder can outbid whatever tenure a stolen edge has given a seat. So do an outside
//! issuer and a setting.

use std::collections::BTreeSet;

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use super::{Charter, Issuers, Keys, Roster, Secrets, Settings};
use crate::stored;

/// Sets a charter's subject apart from anything else that the CA endorses.
const PREFIX: &str = "charter ";
/// Put before a subject that a restore has undone. It then stands only for its lasting parts.
const UNDONE: &str = "undone ";

/// The CA's signature on a charter. The core cannot check one, and is told whether it is good.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// The charter's [`guarded_parts`](Charter::guarded_parts).
    pub subject: String,
    /// Certificates that name the subject.
    pub proof: String,
}

/// The endorsements that no other makes needless. That is one, except after two rotations at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsements(BTreeSet<Endorsement>);

/// The parts by which a thief could outlast a rotation, or make a leak impossible to end.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Trust {
    keys: Keys,
    secrets: Secrets,
    revocation_floor_s: u64,
    /// The reserved member records. In a subject they follow the rest, and only if there are any.
    #[serde(skip)]
    reserved: Roster,
    /// In a subject they follow the member records, and only if there are any.
    #[serde(skip)]
    issuers: Issuers,
    /// In a subject they follow the issuers, and only if any is set.
    #[serde(skip)]
    settings: Settings,
}

impl Charter {
    /// The parts that a client may change only with the CA's key: the keys, the issuers and the reserved
    /// tenures in full, and a hash of the layout, the roster and the vote.
    pub fn guarded_parts(&self) -> String {
        let trust = self.trust().encode();
        let trust = String::from_iter(trust.iter().map(|byte| format!("{byte:02x}")));
        let seats = stored::encode(&(&self.layout, &self.roster, &self.election, &self.started));
        format!("{PREFIX}{trust} {}", blake3::hash(&seats).to_hex())
    }

    /// The rest, which a token alone may change.
    pub fn unguarded_parts(&self) -> Self {
        let (versions, seals) = (self.versions.clone(), self.seals.clone());
        let (revoked, restoration) = (self.revoked.clone(), self.restoration);
        let restores = self.restores.clone();
        let mut parts = Self { versions, seals, revoked, restoration, restores, ..Self::default() };
        parts.set_trust(Trust::default(), self);
        parts
    }

    /// What may be believed of `other`, which an edge gave: its keys, issuers and reserved tenures
    /// only as far as they are endorsed.
    pub fn vet(&self, other: &Self, is_good: impl Fn(&Endorsement) -> bool) -> Self {
        let mut vetted = other.clone();
        let is_good = |it: &Endorsement| is_good(&it.as_signed());
        vetted.endorsements.0.retain(|it| self.endorsements.0.contains(it) || is_good(it));
        let endorsed = Vec::from_iter(vetted.endorsements.iter().map(Endorsement::trust));
        let endorsed = Trust::join_all(&endorsed);
        vetted.roster = other.roster.only(|_, it| !it.is_reserved()).joined(&endorsed.reserved);
        vetted.issuers = endorsed.issuers.clone();
        vetted.settings = endorsed.settings;
        vetted.started = other
            .started
            .only(|edge, it| !it.is_reserved() || it.tenure <= vetted.roster.tenure(edge));
        if !self.endorsements.is_empty() {
            vetted.set_trust(endorsed, other);
        }
        vetted
    }

    /// Whether merging `other` would change a key.
    pub fn lacks_keys_of(&self, other: &Self) -> bool {
        self.keys.clone().merge(&other.keys)
            || self.secrets.clone().merge(&other.secrets)
            || self.issuers.clone().merge(&other.issuers)
    }

    /// Whether `endorsement`, of a charter that is about to be merged, is worth keeping: it brings
    /// a change, or stands for all the present keys. And no good one stands for as much already.
    pub fn wants(&self, endorsement: &Endorsement, is_good: impl Fn(&Endorsement) -> bool) -> bool {
        let (own, endorsed) = (self.trust(), endorsement.trust());
        (endorsed.covers(&own) || !own.covers(&endorsed))
            && !self.endorsements.iter().any(|it| it.trust().covers(&endorsed) && is_good(it))
    }

    /// Shutting out an edge that has retired needs no endorsement.
    fn trust(&self) -> Trust {
        let (mut keys, secrets) = (self.keys.clone(), self.secrets.clone());
        keys.expelled.retain(|&edge| !self.layout.is_retired(edge));
        let reserved = self.roster.only(|_, it| it.is_reserved());
        Trust {
            keys,
            secrets,
            revocation_floor_s: self.revoked.floor_s(),
            reserved,
            issuers: self.issuers.clone(),
            settings: self.settings,
        }
    }

    /// Takes the keys of `trust`, and the retired edges that `source` shuts out.
    fn set_trust(
        &mut self,
        Trust { mut keys, secrets, revocation_floor_s, .. }: Trust,
        source: &Self,
    ) {
        let expelled = source.keys.expelled.iter();
        keys.expelled.extend(expelled.filter(|&&edge| source.layout.is_retired(edge)));
        (self.keys, self.secrets) = (keys, secrets);
        self.revoked = self.revoked.with_floor(revocation_floor_s);
    }
}

impl Endorsement {
    fn is_undone(&self) -> bool {
        self.subject.starts_with(UNDONE)
    }

    fn signed_subject(&self) -> &str {
        self.subject.strip_prefix(UNDONE).unwrap_or(&self.subject)
    }

    fn as_signed(&self) -> Self {
        Self { subject: self.signed_subject().into(), proof: self.proof.clone() }
    }

    /// A subject that is no charter's stands for nothing.
    fn trust(&self) -> Trust {
        let decode = || {
            let (hex, _) = self.signed_subject().strip_prefix(PREFIX)?.split_once(' ')?;
            let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            Trust::decode(&(0..hex.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?)
        };
        let trust = Trust::default().joined(&decode().unwrap_or_default());
        if self.is_undone() { trust.lasting() } else { trust }
    }

    /// Of two for the same keys, the longer proof wins. It is a later CA's, with its introduction.
    fn supersedes(&self, other: &Self) -> bool {
        let (own, theirs) = (self.trust(), other.trust());
        let rank = |it: &Self| (!it.is_undone(), it.proof.len());
        own.covers(&theirs) && (own != theirs || (rank(self), self) > (rank(other), other))
    }
}

impl Endorsements {
    /// Whether the cluster's keys have never been endorsed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The same, as they count after a restore.
    pub(super) fn lasting(&self) -> Self {
        let undo = |it: &Endorsement| Endorsement {
            subject: format!("{UNDONE}{}", it.signed_subject()),
            proof: it.proof.clone(),
        };
        Self::default().joined(&Self(self.iter().map(undo).collect()))
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Endorsement> {
        self.0.iter()
    }
}

impl From<Endorsement> for Endorsements {
    fn from(endorsement: Endorsement) -> Self {
        Self([endorsement].into())
    }
}

impl Lattice for Endorsements {
    fn merge(&mut self, other: &Self) -> bool {
        let all = &self.0 | &other.0;
        let kept = all.iter().filter(|it| !all.iter().any(|rival| rival.supersedes(it)));
        std::mem::replace(&mut self.0, kept.cloned().collect()) != self.0
    }
}

impl Trust {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = stored::encode(self).to_vec();
        let has_issuers = !self.issuers.is_empty() || !self.settings.is_empty();
        if self.reserved != Roster::default() || has_issuers {
            bytes.extend(stored::encode(&self.reserved));
        }
        if has_issuers {
            bytes.extend(stored::encode(&self.issuers));
        }
        if !self.settings.is_empty() {
            bytes.extend(stored::encode(&self.settings));
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut trust, mut rest): (Self, _) = stored::decode_front(bytes).ok()?;
        if !rest.is_empty() {
            (trust.reserved, rest) = stored::decode_front(rest).ok()?;
        }
        if !rest.is_empty() {
            (trust.issuers, rest) = stored::decode_front(rest).ok()?;
        }
        if !rest.is_empty() {
            // A later release may endorse more. The signature is on the subject as it was sent.
            trust.settings = stored::decode_padded(rest).ok()?;
        }
        Some(trust)
    }

    fn lasting(&self) -> Self {
        let (revocation_floor_s, issuers) = (self.revocation_floor_s, self.issuers.clone());
        Self { keys: self.keys.lasting(), revocation_floor_s, issuers, ..Self::default() }
    }

    fn covers(&self, other: &Self) -> bool {
        !self.clone().merge(other)
    }
}

impl Lattice for Trust {
    fn merge(&mut self, other: &Self) -> bool {
        let has_risen = self.revocation_floor_s < other.revocation_floor_s;
        self.revocation_floor_s = self.revocation_floor_s.max(other.revocation_floor_s);
        has_risen
            | self.keys.merge(&other.keys)
            | self.secrets.merge(&other.secrets)
            | self.reserved.merge(&other.reserved)
            | self.issuers.merge(&other.issuers)
            | self.settings.merge(&other.settings)
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::laws;

    use super::*;
    use crate::{EdgeId, Issuer, Layout, MemberRecord, Webhook, Webhooks};

    fn is_good(endorsement: &Endorsement) -> bool {
        endorsement.proof.starts_with("ca")
    }

    /// `before` with one more token key, and an endorsement by `signer`.
    fn rotated(before: &Charter, key: &str, signer: &str) -> Charter {
        let mut charter = before.clone();
        charter.keys.add_token_key(key);
        let endorsement = Endorsement { subject: charter.guarded_parts(), proof: signer.into() };
        charter.endorsements.merge(&endorsement.into());
        charter
    }

    #[test]
    fn another_edge_is_believed_about_keys_only_as_far_as_the_ca_has_endorsed_them() {
        let first = rotated(&Layout::for_edges(3).into(), "first", "ca");
        let [left, right] = ["left", "right"].map(|key| rotated(&first, key, "ca"));
        let both = left.joined(&right);
        assert_eq!(first.joined(&first.vet(&both, is_good)), both);

        let mut planted = both.clone();
        planted.keys.add_token_key("thief");
        planted.keys.drop_token_keys_before("thief");
        planted.keys.expelled.insert(EdgeId(1));
        planted.secrets.set_authority("thief");
        planted.revoked = planted.revoked.with_floor(u64::MAX);
        assert_eq!(first.joined(&first.vet(&planted, is_good)), both);
        let forged = rotated(&both, "thief", "thief");
        assert_eq!(both.joined(&both.vet(&forged, is_good)), both);

        let again = rotated(&first, "left", "ca that came later");
        laws::check(&[first, left, right, both, again].map(|it| it.endorsements)).unwrap();
    }

    #[test]
    fn a_stolen_edge_can_neither_add_an_issuer_nor_remove_one_even_where_no_key_is_endorsed() {
        let heard = |own: &Charter, other: &Charter| own.joined(&own.vet(other, is_good));
        let unendorsed = Charter::from(Layout::for_edges(3));
        for own in [rotated(&unendorsed, "first", "ca"), unendorsed] {
            let mut added = own.clone();
            added.set_issuer("login", Some(Issuer::default()), 0);
            assert_ne!(added.guarded_parts(), own.guarded_parts());
            assert!(own.lacks_keys_of(&added) && added.unguarded_parts().issuers.is_empty());
            assert_eq!(heard(&own, &added), own);
            assert!(heard(&own, &rotated(&added, "first", "thief")).issuers.is_empty());

            let endorsed = rotated(&added, "first", "ca");
            assert_eq!(heard(&own, &endorsed), endorsed);
            let mut removed = endorsed.clone();
            removed.set_issuer("login", None, 0);
            assert_eq!(heard(&endorsed, &removed), endorsed);
        }
    }

    #[test]
    fn neither_a_stolen_edge_nor_a_token_changes_a_setting() {
        let heard = |own: &Charter, other: &Charter| own.joined(&own.vet(other, is_good));
        let own = rotated(&Layout::for_edges(3).into(), "first", "ca");
        let mut hasty = own.clone();
        hasty.settings.set_replace_after_s(Some(5));
        assert_ne!(hasty.guarded_parts(), own.guarded_parts());
        assert_eq!(heard(&own, &rotated(&hasty, "first", "thief")), own);
        let endorsed = rotated(&hasty, "first", "ca");
        assert_eq!(heard(&own, &endorsed), endorsed);
    }

    fn with_tenure(before: &Charter, tenure: u64) -> Charter {
        let mut charter = before.clone();
        charter.roster.raise(EdgeId(2), &MemberRecord { tenure, ..MemberRecord::default() });
        charter.started = charter.roster.clone();
        charter
    }

    #[test]
    fn a_stolen_edge_cannot_give_a_seat_a_tenure_that_the_ca_cannot_outbid() {
        let unendorsed = Charter::from(Layout::for_edges(3));
        for own in [rotated(&unendorsed, "first", "ca"), unendorsed] {
            let heard = |own: &Charter, other: &Charter| own.joined(&own.vet(other, is_good));
            let last = with_tenure(&own, u64::MAX);
            assert_eq!(heard(&own, &last), own);
            assert_eq!(heard(&own, &rotated(&last, "first", "thief")).roster, own.roster);

            let planted = with_tenure(&own, MemberRecord::FIRST_RESERVED - 1);
            assert_eq!(heard(&own, &planted), planted);
            let next = with_tenure(&planted, planted.roster.next_tenure(EdgeId(2), 7));
            assert_eq!(heard(&planted, &next), planted);
            let next = rotated(&next, "first", "ca");
            assert_eq!([heard(&own, &next), heard(&planted, &next)], [next.clone(), next.clone()]);

            let mut moved = next.clone();
            let tenure = next.roster.tenure(EdgeId(2));
            let elsewhere = MemberRecord { tenure, client: "thief".into(), peer: "thief".into() };
            moved.roster.raise(EdgeId(2), &elsewhere);
            assert_eq!(heard(&next, &moved), next);
            assert_eq!(heard(&next, &with_tenure(&next, tenure + 1)), next);
        }
    }

    #[test]
    #[should_panic(expected = "an honest edge is put out of the cluster")]
    fn known_issue_a_stolen_edge_is_believed_about_the_layout_and_ordinary_tenures() {
        let own = rotated(&Layout::for_edges(3).into(), "first", "ca");
        let layout = own.layout.without(EdgeId(1)).unwrap();
        let heard = own.vet(&Charter { layout, ..with_tenure(&own, 1) }, is_good);
        let is_harmed = heard.layout.is_retired(EdgeId(1)) || heard.roster.tenure(EdgeId(2)) > 0;
        assert!(!is_harmed, "an honest edge is put out of the cluster");
    }

    #[test]
    #[should_panic(expected = "honest edges post to the thief")]
    fn known_issue_a_stolen_edge_adds_a_webhook() {
        let own = rotated(&Layout::for_edges(3).into(), "first", "ca");
        let webhook = Webhook { view: "v".into(), url: "thief".into(), secret: Vec::new() };
        let planted = Charter { webhooks: Webhooks::adding(1, webhook), ..own.clone() };
        assert!(own.vet(&planted, is_good).webhooks.is_empty(), "honest edges post to the thief");
    }

    #[test]
    fn a_cluster_from_before_endorsements_spreads_its_keys_until_all_of_them_are_endorsed() {
        let mut old = Charter::default();
        old.keys.add_token_key("first");
        let mut present = old.clone();
        present.keys.add_token_key("second");
        assert_eq!(old.vet(&present, is_good), present);
        let by = |it: &Charter| Endorsement { subject: it.guarded_parts(), proof: "ca".into() };
        assert!(!present.wants(&by(&old), is_good) && present.wants(&by(&present), is_good));
    }
}
