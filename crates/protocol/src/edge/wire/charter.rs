//! How the charter travels: each part in a field of its own, so that a release may add one.

use driftwood_wire::edge as proto;

use crate::{
    Charter, WireError,
    edge::message::SentCharter,
    wire::{
        Wire,
        fields::opaque::{read, write},
    },
};

impl Wire for SentCharter {
    type Proto = proto::Charter;

    fn to_wire(&self) -> Self::Proto {
        let charter = &self.charter;
        proto::Charter {
            digest: self.digest,
            layout: write(&charter.layout),
            roster: write(&charter.roster),
            election: write(&charter.election),
            versions: write(&charter.versions),
            seals: write(&charter.seals),
            keys: write(&charter.keys),
            revoked: write(&charter.revoked),
            restoration: charter.restoration,
            restores: match charter.restores.is_empty() {
                true => bytes::Bytes::new(),
                false => write(&charter.restores),
            },
            secrets: write(&charter.secrets),
            started: write(&charter.started),
            endorsements: write(&charter.endorsements),
            issuers: write(&charter.issuers),
            date: charter.date.to_wire(),
            settings: write(&charter.settings),
            webhooks: match charter.webhooks.is_empty() {
                true => bytes::Bytes::new(),
                false => write(&charter.webhooks),
            },
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        // Reading the files compiles them. A later release may take SQL that this one does not.
        let versions = part(proto.versions);
        let has_unreadable_sql = versions.is_err();
        let charter = Charter {
            layout: part(proto.layout)?,
            roster: part(proto.roster)?,
            election: part(proto.election)?,
            versions: versions.unwrap_or_default(),
            seals: part(proto.seals)?,
            keys: part(proto.keys)?,
            revoked: part(proto.revoked)?,
            restoration: proto.restoration,
            restores: part(proto.restores)?,
            secrets: part(proto.secrets)?,
            started: part(proto.started)?,
            endorsements: part(proto.endorsements)?,
            issuers: part(proto.issuers)?,
            date: Wire::from_wire(proto.date)?,
            settings: part(proto.settings)?,
            webhooks: part(proto.webhooks)?,
        };
        Ok(Self { charter, digest: proto.digest, has_unreadable_sql })
    }
}

/// A part that an earlier release does not send is empty, and so changes nothing when it is merged.
fn part<T: serde::de::DeserializeOwned + Default>(bytes: bytes::Bytes) -> Result<T, WireError> {
    if bytes.is_empty() { Ok(T::default()) } else { read(bytes) }
}
