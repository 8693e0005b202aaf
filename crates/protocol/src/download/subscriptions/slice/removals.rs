//! Which rows of a slice to [withdraw](crate::download::subscriptions::withdrawn), at an edge that lacks
//! edits which the device has shown.
//!
//! That a member is absent there proves nothing by itself. But if the edge has every dot of the member,
//! then one of them is dead or shadowed there, and the edge says which dots are shadowed.

use std::collections::BTreeMap;

use driftwood_flow::{self as flow, Derivation, Holder, Likeness};
use driftwood_lattice::DotSet;

use super::{Slice, Verified, member::Member};

/// The edits of a device, as they compare with its edge's.
pub(in crate::download::subscriptions) struct Edits<'a> {
    /// Those that the held rows were derived from.
    pub applied: &'a DotSet,
    /// Those that it has shown, and the edge lacks.
    pub lacking: &'a DotSet,
}

impl Verified {
    /// The rows that the edge has, and the device does not.
    pub fn new_rows(&self) -> Vec<&Derivation> {
        self.arrivals.iter().map(|(_, member)| &member.derivation).collect()
    }
}

impl Slice {
    /// The held derivations, each with its carrier, that the edge of `download` has certainly removed.
    pub fn removed_by<'a>(
        &'a self,
        download: &Verified,
        edits: Edits,
        likeness: &Likeness,
        holder: &Holder,
    ) -> Vec<(usize, &'a Derivation)> {
        let Verified { draft, arrivals } = download;
        let Some(shadows) = &draft.shadows else { return Vec::new() };
        // The row was derived though its edge knew of this winner. So the winner has been deleted.
        let ended = shadows.iter().filter(|&&(_, winner)| edits.applied.contains(winner));
        let hidden_in_vain = DotSet::from_iter(ended.map(|&(loser, _)| loser));
        let is_removed = |hash: &u64, member: &Member| {
            !draft.has(hash)
                && !member
                    .dots()
                    .any(|dot| edits.lacking.contains(dot) || hidden_in_vain.contains(dot))
        };
        let mut fates = BTreeMap::<_, Vec<bool>>::new();
        for (hash, member) in &self.held.members {
            fates.entry(member.row()).or_default().push(is_removed(hash, member));
        }
        // A row with the most memberships that are sent may have others, of which nothing is known.
        let is_gone = |fates: &Vec<bool>| {
            fates.len() < flow::Member::MEMBERSHIPS_MAX && fates.iter().all(|&removed| removed)
        };

        // Each row that the edge has in their place stands in for one that is like it. An edit is no removal.
        let signature = |(carrier, it): (usize, &Derivation)| {
            (carrier, likeness.signature(carrier, &it.row, holder))
        };
        let mut successors = Vec::from_iter(arrivals.iter().map(|(_, member)| member.row()));
        successors.retain(|row| fates.get(row).is_none_or(is_gone));
        successors.sort_unstable();
        successors.dedup();
        let mut stand_ins = BTreeMap::<_, usize>::new();
        successors.into_iter().for_each(|row| *stand_ins.entry(signature(row)).or_default() += 1);
        let mut take_stand_in = |row| {
            let count = stand_ins.get_mut(&signature(row)).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_some()
        };
        let held = self.held.members.values().map(Member::row);
        held.filter(|row| fates.remove(row).is_some_and(|it| is_gone(&it)) && !take_stand_in(*row))
            .collect()
    }
}
