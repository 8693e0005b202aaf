//! Webhooks: how an administrator names one, and how its deliveries are going.

use std::collections::BTreeSet;

use driftwood_protocol::{Election, Layout, LedgerId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClusterStatus, EdgeReport, EdgeStatus};

/// The ledger whose keepers send webhooks. It is whole only if each has the others' events.
pub const SENDERS_LEDGER: LedgerId = LedgerId(0);
/// After which `status` fails.
const OVERDUE_S: u64 = 300;

/// A webhook, as only an administrator sees it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    /// Each row that enters this view is an event.
    pub view: String,
    /// Where events are posted: `https`, or `http` on loopback.
    pub url: String,
    /// `whsec_`, and the base64 of 24 to 64 random bytes. It signs each request.
    pub secret: String,
}

/// Names a webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WebhookId {
    /// Sixteen hexadecimal digits.
    pub id: String,
}

/// How a webhook is doing at one of the edges that send it. It never has the address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WebhookStatus {
    /// The webhook's id.
    pub id: String,
    /// Its view.
    pub view: String,
    /// Events that the receiver is not known to have taken.
    pub waiting: u64,
    /// How long the oldest has waited at this edge.
    pub waited_s: u64,
    /// Why the last attempt failed, while events wait.
    pub last_failure: Option<String>,
    /// Why this edge cannot record new events, if that is so.
    pub blocked_by: Option<String>,
    /// When this edge had no room, and missed any row that came and went.
    #[serde(default)]
    pub gap: Option<String>,
    /// The edges whose whole queue this one has copied.
    #[serde(default)]
    pub copied_from: Option<Vec<u16>>,
    /// The edges that have given a receipt for each event that waited here when this was asked for.
    #[serde(default)]
    pub copied_to: Option<Vec<u16>>,
}

/// The senders that may lack an event which waits at another edge.
pub(super) fn copying_senders(edges: &[EdgeReport], layout: &Layout) -> BTreeSet<u16> {
    let statuses = || edges.iter().flat_map(|edge| &edge.status);
    let is_sender = |it: &&EdgeStatus| Election::electors(layout).iter().any(|id| id.0 == it.edge);
    let is_copying = |sender: &&EdgeStatus| {
        let mut others = statuses().filter(|other| other.edge != sender.edge);
        others.any(|other| other.webhooks.iter().any(|it| may_lack(sender, other.edge, it)))
    };
    statuses().filter(is_sender).filter(is_copying).map(|it| it.edge).collect()
}

/// Whether `sender` may lack some event of `queue`, which is at the edge `holder`.
fn may_lack(sender: &EdgeStatus, holder: u16, queue: &WebhookStatus) -> bool {
    match sender.webhooks.iter().find(|own| own.id == queue.id) {
        _ if queue.waiting == 0 => false,
        // Only the holder knows what it has recorded since the two last spoke, and only the sender
        // whether it has lost its queue since.
        _ if queue.copied_to.as_ref().is_some_and(|edges| !edges.contains(&sender.edge)) => true,
        None => true,
        Some(own) => !own.copied_from.iter().flatten().any(|&edge| edge == holder),
    }
}

fn all(survey: &ClusterStatus) -> impl Iterator<Item = &WebhookStatus> {
    survey.edges.iter().flat_map(|edge| &edge.status).flat_map(|it| &it.webhooks)
}

/// A line for each webhook with something to tell, from the edge where it is worst.
pub(super) fn note(survey: &ClusterStatus) -> Option<String> {
    let mut worst =
        Vec::from_iter(all(survey).filter(|it| it.waiting > 0 || it.blocked_by.is_some()));
    worst.sort_by_key(|it| {
        let gravity = (it.blocked_by.is_some(), it.last_failure.is_some(), it.waiting);
        (&it.id, std::cmp::Reverse(gravity))
    });
    worst.dedup_by_key(|it| &it.id);
    let mut lines = Vec::from_iter(worst.into_iter().map(describe));
    let gap = |edge: &EdgeStatus, WebhookStatus { id, view, gap, .. }: &WebhookStatus| {
        let (seat, when) = (edge.edge, gap.as_ref()?);
        Some(format!(
            "Webhook {id} on {view} had no room at edge {seat} {when}. A row that came and went then may not be posted."
        ))
    };
    for edge in survey.edges.iter().flat_map(|edge| &edge.status) {
        lines.extend(edge.webhooks.iter().filter_map(|it| gap(edge, it)));
    }
    (!lines.is_empty()).then(|| lines.join("\n"))
}

fn describe(status: &WebhookStatus) -> String {
    let WebhookStatus { id, view, waiting, waited_s, last_failure, blocked_by, .. } = status;
    let mut line = format!(
        "Events that wait for webhook {id} on {view}: {waiting}. The oldest has waited {waited_s} s."
    );
    line.extend(last_failure.iter().map(|why| format!(" The last attempt failed: {why}.")));
    line.extend(blocked_by.iter().map(|why| format!(" New rows are not recorded: {why}.")));
    line
}

pub(super) fn is_stalled(survey: &ClusterStatus) -> bool {
    all(survey).any(|it| it.waited_s >= OVERDUE_S || it.blocked_by.is_some())
}
