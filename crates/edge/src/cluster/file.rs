//! `cluster.toml`: where each edge is, and which edges keep each ledger. It holds no secret.
//!
//! It is what an edge starts from. The charter on its disk, or its peers', may be newer.

use std::{collections::BTreeSet, io};

use driftwood_protocol::{
    Charter, EdgeId, Endorsements, Issuers, Keys, Layout, LedgerId, MemberRecord, Restores,
    Secrets, Settings,
};
use serde::{Deserialize, Serialize};

use super::ports;

/// The description of a cluster. Every edge needs the same `id`. Only commands change the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Tells this cluster's data from another's.
    pub id: u64,
    /// The day on which it was made. Edges agree on no first date beyond the next without an operator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founded: Option<driftwood_flow::Date>,
    /// The edges. An edge's place in this list is its seat.
    pub edges: Vec<Addresses>,
    /// The seats whose machine has been replaced, each with the tenure of the present one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tenures: Vec<(EdgeId, u64)>,
    /// The sealed ledgers, which no new token should name as its home.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub sealed: BTreeSet<LedgerId>,
    /// Names the last restore of the whole cluster, so that a new disk is not taken for one before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restoration: Option<u64>,
    /// The restores that it undoes.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub undone: BTreeSet<u64>,
    /// The keys and certificates that are good. Those for tokens are Ed25519, in URL-safe base64.
    pub keys: Keys,
    /// The fingerprints of the seal keys and the CA that are good, once either has been rotated.
    #[serde(default, skip_serializing_if = "Secrets::is_empty")]
    pub secrets: Secrets,
    /// The outside services whose tokens are taken.
    #[serde(default, skip_serializing_if = "Issuers::is_empty")]
    pub issuers: Issuers,
    /// What `driftwood cluster set` has changed.
    #[serde(default, skip_serializing_if = "Settings::is_empty")]
    pub settings: Settings,
    /// The CA's word for the keys. Without any, edges are believed about theirs.
    #[serde(default, skip_serializing_if = "Endorsements::is_empty")]
    pub endorsements: Endorsements,
    /// The keepers of each ledger, by seat.
    #[serde(rename = "layout")]
    pub ledgers: Layout,
}

impl ClusterFile {
    /// The parts of the charter that the file holds.
    pub fn charter(&self) -> Charter {
        let member = |(seat, at): (_, &Addresses)| (seat, at.member(self.tenure(seat)));
        let roster = (0..).map(EdgeId).zip(&self.edges).map(member).collect();
        let restoration = self.restoration.unwrap_or(0);
        let undone = self.undone.iter().copied().filter(|_| restoration > 0).collect();
        let (keys, secrets) = (self.keys.clone(), self.secrets.clone());
        let (issuers, endorsements) = (self.issuers.clone(), self.endorsements.clone());
        Charter {
            roster,
            restoration,
            restores: Restores { undone, ..Restores::default() },
            keys,
            secrets,
            issuers,
            endorsements,
            settings: self.settings,
            ..self.ledgers.clone().into()
        }
    }

    /// What the machine in `seat` starts from. If it replaces another, it lets the cluster know
    /// that it has run, so that `cluster replace` never hands out its keys again.
    pub(crate) fn charter_of(&self, seat: EdgeId) -> Charter {
        let charter = self.charter();
        let own = charter.roster.get(seat).filter(|it| it.tenure > 0);
        Charter { started: own.map(|it| (seat, it.clone())).into_iter().collect(), ..charter }
    }

    /// The tenure of the machine that holds `seat`.
    pub fn tenure(&self, seat: EdgeId) -> u64 {
        self.tenures.iter().find(|(edge, _)| *edge == seat).map_or(0, |&(_, tenure)| tenure)
    }

    /// The file with what `charter` says in place of what it said.
    pub(super) fn under(&self, charter: Charter) -> Self {
        let Charter {
            layout,
            roster,
            seals,
            keys,
            secrets,
            restoration,
            restores,
            issuers,
            endorsements,
            settings,
            ..
        } = charter;
        let addresses =
            |it: &MemberRecord| Addresses { client: it.client.clone(), peer: it.peer.clone() };
        let tenures = roster.iter().map(|(seat, member)| (seat, member.tenure));
        let sealed = self.sealed.iter().filter(|_| self.restoration.unwrap_or(0) == restoration);
        Self {
            edges: roster.iter().map(|(_, member)| addresses(member)).collect(),
            tenures: tenures.filter(|&(_, tenure)| tenure > 0).collect(),
            sealed: seals.ledgers().chain(sealed.copied()).collect(),
            restoration: (restoration > 0).then_some(restoration),
            undone: restores.undone,
            keys,
            secrets,
            issuers,
            endorsements,
            settings,
            ledgers: layout,
            ..self.clone()
        }
    }
}

/// Where one edge is reached, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// For devices and other clients: HTTPS.
    pub client: String,
    /// For other edges: mutual TLS.
    pub peer: String,
}

impl Addresses {
    /// Addresses on loopback for `count` edges, on ports that are free now.
    pub fn loopback(count: usize) -> io::Result<Vec<Self>> {
        let next = || ports::take().map(|port| format!("127.0.0.1:{port}"));
        (0..count).map(|_| Ok(Self { client: next()?, peer: next()? })).collect()
    }

    /// Whether only edges on the same machine can reach it.
    pub(crate) fn is_loopback(&self) -> bool {
        let host = self.peer.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    }

    /// The base of the edge's HTTP API.
    pub fn url(&self) -> String {
        format!("https://{}", self.client)
    }

    /// These addresses, as those of the machine with this tenure of its seat.
    pub fn member(&self, tenure: u64) -> MemberRecord {
        MemberRecord { tenure, client: self.client.clone(), peer: self.peer.clone() }
    }

    /// The hosts that the edge's certificate must name.
    pub(super) fn hosts(&self) -> BTreeSet<&str> {
        let mut hosts: BTreeSet<_> = [&self.client, &self.peer]
            .into_iter()
            .filter_map(|address| address.rsplit_once(':'))
            .map(|(host, _)| host.trim_matches(['[', ']']))
            .collect();
        if hosts.contains("127.0.0.1") {
            hosts.insert("localhost");
        }
        hosts
    }
}
