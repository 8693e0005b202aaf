//! The cluster's settings that change while it runs.
//!
//! The charter is one lattice, whose parts merge separately. Every edge keeps it on its disk, and
//! an administrator changes it by giving any edge a greater one. Only the layout needs more than
//! that: its versions are chosen by an [`election`], which a [`Coordinator`] conducts. Of two
//! charters that a restore lies between, the earlier gives [next to nothing](restoration).
//!
//! To add a part, add a field that is a [`Lattice`], a line to `amend`, and a record to `load`
//! and `save`. Give it a field in `edge.proto` too. Over HTTP it travels as JSON.

mod coordinator;
mod election;
mod endorsement;
mod issuers;
mod restoration;
mod restores;
mod roster;
mod seals;
mod settings;
mod trust;
mod versions;
mod webhooks;

pub use coordinator::{
    Coordinator, CoordinatorError, Goal, LedgerCopy, Newcomer, Progress, Testimony,
};
use driftwood_flow::Date;
use driftwood_lattice::Lattice;
pub use election::Election;
pub(crate) use election::{Count, Vote};
pub use endorsement::{Endorsement, Endorsements};
pub use issuers::{Issuer, Issuers};
pub use restores::{Restores, undoes};
pub use roster::{MemberRecord, Roster};
pub use seals::Seals;
use serde::{Deserialize, Serialize};
pub use settings::Settings;
pub use trust::{Keys, Revocations, Secrets};
pub use versions::{Proposal, Versions};
pub use webhooks::{Webhook, Webhooks};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Layout, OpenError, Storage, storage::Space, stored};

/// The record of the parts that came after the first release. It is absent while they are empty.
const LATER_PARTS: &[u8] = b"secrets";
/// The record of the endorsements. It is absent while there are none.
const ENDORSEMENTS: &[u8] = b"endorsements";
/// The record of the outside issuers. It is absent until one is added, as on every disk before version 7.
const ISSUERS: &[u8] = b"issuers";
/// The record of the settings. It is absent until one is set.
const SETTINGS: &[u8] = b"settings";
/// The record of the webhooks. It is absent until one is added.
const WEBHOOKS: &[u8] = b"webhooks";
/// The record of the other restores. It is absent until one is known.
const RESTORES: &[u8] = b"restores";
/// The record of the date. It is absent unless some SQL file has had a use for one.
const DATE: &[u8] = b"date";

/// The cluster's settings. The default is empty, so a change may leave out the other parts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Charter {
    /// Which edges there are, and which keep each ledger.
    pub layout: Layout,
    /// Which machine holds each seat.
    pub roster: Roster,
    /// The vote on the next layout.
    pub election: Election,
    /// The application's SQL files.
    pub versions: Versions,
    /// The ledgers that count nothing more.
    pub seals: Seals,
    /// The keys and certificates that are good.
    pub keys: Keys,
    /// The subjects whose tokens are refused.
    pub revoked: Revocations,
    /// Names the last restore of the whole cluster, and is above the numbers of those that it knew of.
    pub restoration: u64,
    /// How that restore stands to others. The JSON has it only if need be, since `c662031f` refuses it.
    #[serde(skip_serializing_if = "Restores::is_empty", deserialize_with = "restores::from_json")]
    pub restores: Restores,
    /// The seal keys and the CA that are good.
    pub secrets: Secrets,
    /// For each seat that was replaced, the latest machine that is known to have run in it.
    pub started: Roster,
    /// The CA's word for `keys`, `secrets`, `issuers`, `settings`, the floor of `revoked` and the reserved tenures.
    pub endorsements: Endorsements,
    /// The outside services whose tokens are taken.
    pub issuers: Issuers,
    /// What an operator has tuned.
    pub settings: Settings,
    /// Where the rows of views are posted. They hold secrets, so the charter's JSON leaves them out.
    #[serde(skip)]
    pub webhooks: Webhooks,
    /// The date that most edges' clocks have reached, which closes old days. Only the edges raise it,
    /// so it has no place in the JSON.
    #[serde(skip)]
    pub date: Option<Date>,
}

impl Charter {
    /// The one on an edge's disk, if it has one.
    pub fn load(disk: &mut dyn Storage) -> Result<Option<Self>, OpenError> {
        let damaged = |_| OpenError::Damaged("charter");
        let Some(record) = disk.get(&Space::Charter.key(&[])) else { return Ok(None) };
        let (layout, roster, election, versions, seals, keys, revoked, restoration) =
            stored::decode(&record).map_err(damaged)?;
        let later = disk.get(&Space::Charter.key(&[LATER_PARTS])).map(|it| stored::decode(&it));
        let (secrets, started) = later.transpose().map_err(damaged)?.unwrap_or_default();
        let endorsed = disk.get(&Space::Charter.key(&[ENDORSEMENTS])).map(|it| stored::decode(&it));
        let endorsements = endorsed.transpose().map_err(damaged)?.unwrap_or_default();
        let issuers = disk.get(&Space::Charter.key(&[ISSUERS])).map(|it| stored::decode(&it));
        let issuers = issuers.transpose().map_err(damaged)?.unwrap_or_default();
        let settings = disk.get(&Space::Charter.key(&[SETTINGS])).map(|it| stored::decode(&it));
        let settings = settings.transpose().map_err(damaged)?.unwrap_or_default();
        let webhooks = disk.get(&Space::Charter.key(&[WEBHOOKS])).map(|it| stored::decode(&it));
        let webhooks = webhooks.transpose().map_err(damaged)?.unwrap_or_default();
        let date = disk.get(&Space::Charter.key(&[DATE])).map(|it| stored::decode(&it));
        Ok(Some(Self {
            date: date.transpose().map_err(damaged)?,
            layout,
            roster,
            election,
            versions,
            seals,
            keys,
            revoked,
            restoration,
            restores: stored::load(&Space::Charter.key(&[RESTORES]), "charter", disk)?
                .unwrap_or_default(),
            secrets,
            started,
            endorsements,
            issuers,
            settings,
            webhooks,
        }))
    }

    pub(crate) fn save(&self, disk: &mut dyn Storage) {
        let Self {
            layout,
            roster,
            election,
            versions,
            seals,
            keys,
            revoked,
            restoration,
            restores,
            secrets,
            started,
            endorsements,
            issuers,
            settings,
            webhooks,
            date,
        } = self;
        date.iter().for_each(|date| disk.put(&Space::Charter.key(&[DATE]), &stored::encode(date)));
        let first = (layout, roster, election, versions, seals, keys, revoked, restoration);
        disk.put(&Space::Charter.key(&[]), &stored::encode(&first));
        if !secrets.is_empty() || *started != Roster::default() {
            disk.put(&Space::Charter.key(&[LATER_PARTS]), &stored::encode(&(secrets, started)));
        }
        if !endorsements.is_empty() {
            disk.put(&Space::Charter.key(&[ENDORSEMENTS]), &stored::encode(endorsements));
        }
        if !issuers.is_empty() {
            disk.put(&Space::Charter.key(&[ISSUERS]), &stored::encode(issuers));
        }
        if !settings.is_empty() {
            disk.put(&Space::Charter.key(&[SETTINGS]), &stored::encode(settings));
        }
        match restores.is_empty() {
            true => disk.delete(&Space::Charter.key(&[RESTORES])),
            false => disk.put(&Space::Charter.key(&[RESTORES]), &stored::encode(restores)),
        }
        if !webhooks.is_empty() {
            disk.put(&Space::Charter.key(&[WEBHOOKS]), &stored::encode(webhooks));
        }
    }

    /// The parts by which a client's token and writes are judged, and `cluster replace` knows that keys were used.
    pub fn rules(&self) -> Self {
        Self {
            versions: self.versions.clone(),
            keys: self.keys.clone(),
            revoked: self.revoked.clone(),
            issuers: self.issuers.clone(),
            endorsements: self.endorsements.clone(),
            restoration: self.restoration,
            started: self.started.clone(),
            ..Self::default()
        }
    }

    /// Merges `parts` as changes of this very charter, whichever restore they name. Says whether
    /// they had news.
    pub fn amend(&mut self, parts: &Self) -> bool {
        let is_later = self.date < parts.date;
        self.date = self.date.max(parts.date);
        is_later
            | self.layout.merge(&parts.layout)
            | self.roster.merge(&parts.roster)
            | self.versions.merge(&parts.versions)
            | self.keys.merge(&parts.keys)
            | self.secrets.merge(&parts.secrets)
            | self.started.merge(&parts.started)
            | self.endorsements.merge(&parts.endorsements)
            | self.issuers.merge(&parts.issuers)
            | self.restores.merge(&parts.restores)
            | self.settings.merge(&parts.settings)
            | self.webhooks.merge(&parts.webhooks)
            | self.revoked.merge(&parts.revoked)
            | self.seals.merge(&parts.seals)
            | self.election.merge_after(&self.layout, &parts.election)
    }

    /// Whether any ledger is not sealed.
    pub(crate) fn has_open_ledger(&self) -> bool {
        self.layout.ledgers().any(|ledger| !self.seals.contains(ledger))
    }

    /// Equal for equal charters.
    pub fn digest(&self) -> u64 {
        let digest = self.dated(xxh3_64(&stored::encode(self)));
        match self.webhooks.is_empty() {
            true => digest,
            false => xxh3_64_with_seed(&stored::encode(&self.webhooks), digest),
        }
    }

    /// `digest`, made to differ between dates.
    pub(crate) fn dated(&self, digest: u64) -> u64 {
        self.date.map_or(digest, |date| xxh3_64_with_seed(&stored::encode(&date), digest))
    }

    /// A number that grows whenever an edge comes, goes or moves, and with each restore.
    pub fn revision(&self) -> u64 {
        let replacements: u64 = self.roster.replaced().map(|(_, tenure)| tenure >> 32).sum();
        self.restoration.saturating_add(u64::from(self.layout.version()) + replacements)
    }

    /// A digest of the parts on which the meaning of edges' messages rests.
    ///
    /// Edges of different eras tell each other nothing but their charters. So whatever an edge
    /// hears about a ledger or a subtree, it hears from one that has the same keepers in mind.
    /// Nor does it ever hear of a variable or a column that it does not know, or take totals that
    /// lack a day which it has not closed.
    pub fn era(&self) -> u64 {
        self.dated(xxh3_64_with_seed(&stored::encode(&self.versions), self.seating()))
    }

    /// A digest of the part of the era that says who keeps what.
    pub(crate) fn seating(&self) -> u64 {
        let replaced = Vec::from_iter(self.roster.replaced());
        xxh3_64(&stored::encode(&(&self.layout, replaced, &self.seals, self.restoration)))
    }

    /// A digest of the part of the seating that gives up disks or data. To move a ledger loses nothing.
    pub(crate) fn losses(&self) -> u64 {
        let (layout, replaced) = (&self.layout, Vec::from_iter(self.roster.replaced()));
        let seats = (0..layout.edge_count()).map(crate::EdgeId);
        let retired = seats.filter(|&it| layout.is_retired(it)).map(|it| (it, layout.stage(it)));
        let retired = Vec::from_iter(retired);
        xxh3_64(&stored::encode(&(retired, replaced, &self.seals, self.restoration)))
    }
}

impl From<Layout> for Charter {
    fn from(layout: Layout) -> Self {
        Self { layout, ..Self::default() }
    }
}
