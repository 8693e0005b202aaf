//! The successors of a layout.
//!
//! A seat moves in two versions. The first adds the new keeper beside the old one, and the second,
//! which *settles* the move, takes the old one off. So a ledger never has fewer copies than before,
//! unless an operator says that a keeper is gone.

use std::collections::BTreeSet;

use super::{EdgeId, Layout, LayoutError, LedgerId, Member, Stage, placement};

impl Layout {
    /// With a new seat for an edge in each of `domains`.
    pub fn enlisting(&self, domains: Vec<String>) -> Result<Self, LayoutError> {
        let mut next = self.successor();
        let members = domains.into_iter().map(|domain| Member { stage: Stage::Joining, domain });
        next.members.extend(members);
        next.check().map(|()| next)
    }

    /// With ledgers for those of `edges` that are joining.
    pub fn admitting(&self, edges: &[EdgeId]) -> Self {
        self.served_by(edges).successor().rearranged()
    }

    /// As if those of `edges` that are joining or away served. It is no successor, but a step to one.
    pub(crate) fn served_by(&self, edges: &[EdgeId]) -> Self {
        let mut layout = self.clone();
        edges.iter().for_each(|&edge| layout.advance(edge, Stage::Serving));
        layout
    }

    /// How many other edges than `edge` serve.
    pub(crate) fn serving_beside(&self, edge: EdgeId) -> usize {
        self.edges().filter(|&it| it != edge && self.stage(it) == Some(Stage::Serving)).count()
    }

    /// The edges that are joining or away, if without them too few could keep the ledgers of `edge`.
    pub(crate) fn spares_for(&self, edge: EdgeId) -> Vec<EdgeId> {
        let are_needed = self.ledgers_of(edge).next().is_some()
            && self.serving_beside(edge) < Self::KEEPERS.into();
        let is_spare = |&it: &EdgeId| matches!(self.stage(it), Some(Stage::Joining | Stage::Away));
        self.edges().filter(|it| are_needed && is_spare(it)).collect()
    }

    /// With other keepers for the ledgers of `edge`, which stays until they have them.
    pub fn retiring(&self, edge: EdgeId) -> Result<Self, LayoutError> {
        self.stage(edge).ok_or(LayoutError::NoSuchEdge(edge))?;
        let mut next = self.successor();
        next.advance(edge, Stage::Retiring);
        if next.members.iter().all(|member| member.stage != Stage::Serving) {
            return Err(LayoutError::LastEdge(edge));
        }
        Ok(next.rearranged())
    }

    /// With `edge` retired at once. Its copies are given up, as if its disk were lost.
    pub fn without(&self, edge: EdgeId) -> Result<Self, LayoutError> {
        let mut next = self.retiring(edge)?;
        next.advance(edge, Stage::Retired);
        next.keepers.iter_mut().for_each(|keepers| keepers.retain(|&keeper| keeper != edge));
        next.arriving.retain(|&(_, keeper)| keeper != edge);
        next.leaving.retain(|&(_, keeper)| keeper != edge);
        Ok(next)
    }

    /// With no more waiting for `edge`, which was handing over.
    pub fn releasing(&self, edge: EdgeId) -> Self {
        let mut next = self.successor();
        next.advance(edge, Stage::Retired);
        next
    }

    /// With a new ledger for the keepers of a `sealed` one.
    pub fn succeeding(&self, sealed: LedgerId) -> Result<Self, LayoutError> {
        let (mut next, ledger) = (self.successor(), LedgerId(self.keepers.len() as u16));
        next.keepers.push(self.staying(sealed).collect());
        next.arriving.extend(self.staying(sealed).map(|edge| (ledger, edge)));
        next.check().map(|()| next)
    }

    /// With every move ended. Only for when each of [`Self::unsettled`] has its ledger whole.
    pub fn settled(&self) -> Self {
        let mut next = self.successor();
        next.keepers = self.ledgers().map(|ledger| self.staying(ledger).collect()).collect();
        (next.arriving, next.leaving) = Default::default();
        let retiring = next.members.iter_mut().filter(|member| member.stage == Stage::Retiring);
        retiring.for_each(|member| member.stage = Stage::HandingOver);
        next
    }

    /// Whether no seat is moving and no edge retiring.
    pub fn is_settled(&self) -> bool {
        self.arriving.is_empty()
            && self.leaving.is_empty()
            && self.members.iter().all(|member| member.stage != Stage::Retiring)
    }

    /// Every keeper of each ledger in which a seat is moving.
    pub fn unsettled(&self) -> BTreeSet<(LedgerId, EdgeId)> {
        let ledgers = self.arriving.union(&self.leaving).map(|&(ledger, _)| ledger);
        ledgers
            .flat_map(|ledger| self.keepers(ledger).iter().map(move |&edge| (ledger, edge)))
            .collect()
    }

    /// The keepers of `ledger` that had it before the moves that are under way.
    pub fn established(&self, ledger: LedgerId) -> impl Iterator<Item = EdgeId> {
        let keepers = self.keepers(ledger).iter().copied();
        keepers.filter(move |&edge| !self.arriving.contains(&(ledger, edge)))
    }

    /// The keepers of `ledger` that will have it after them.
    pub fn staying(&self, ledger: LedgerId) -> impl Iterator<Item = EdgeId> {
        let keepers = self.keepers(ledger).iter().copied();
        keepers.filter(move |&edge| !self.leaving.contains(&(ledger, edge)))
    }

    fn successor(&self) -> Self {
        Self { version: self.version.saturating_add(1), ..self.clone() }
    }

    pub(super) fn advance(&mut self, edge: EdgeId, stage: Stage) {
        if let Some(member) = self.members.get_mut(usize::from(edge.0)) {
            member.stage = stage.max(member.stage);
        }
    }

    /// Starts the moves that lead to a good placement.
    fn rearranged(mut self) -> Self {
        let placed = placement::place(&self);
        self.keepers.resize(placed.len(), Vec::new());
        self.ledgers().zip(placed).for_each(|(ledger, wanted)| self.start_moves(ledger, &wanted));
        self
    }

    /// Starts the moves after which `wanted` keep `ledger`.
    pub(super) fn start_moves(&mut self, ledger: LedgerId, wanted: &[EdgeId]) {
        let keepers = &mut self.keepers[usize::from(ledger.0)];
        self.leaving.retain(|&(it, _)| it != ledger);
        let unwanted = keepers.iter().filter(|keeper| !wanted.contains(keeper));
        self.leaving.extend(unwanted.map(|&edge| (ledger, edge)));
        for &edge in wanted {
            if !keepers.contains(&edge) {
                keepers.push(edge);
                self.arriving.insert((ledger, edge));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn grown(layout: &Layout, domains: Vec<String>) -> Layout {
        let layout = layout.enlisting(domains).unwrap();
        layout.admitting(&Vec::from_iter(layout.edges()))
    }

    #[test]
    fn a_cluster_that_grows_in_threes_moves_no_seat() {
        let three = grown(&Layout::for_edges(1), vec![String::new(); 2]).settled();
        let thirty = grown(&three, vec![String::new(); 27]);
        assert!(thirty.leaving.is_empty());
        assert_eq!(thirty.keepers, Layout::for_edges(30).keepers);
    }

    #[test]
    fn retiring_one_of_a_thousand_edges_moves_only_its_seats() {
        let layout = Layout::for_edges(1000).retiring(EdgeId(500)).unwrap();
        assert_eq!((layout.arriving.len(), layout.leaving.len()), (1, 1));
    }

    #[test]
    fn the_last_edge_cannot_retire() {
        let layout = Layout::for_edges(2).retiring(EdgeId(0)).unwrap();
        assert_eq!(layout.retiring(EdgeId(1)), Err(LayoutError::LastEdge(EdgeId(1))));
    }

    fn domains() -> impl Strategy<Value = Vec<String>> {
        vec("[a-d]", 1..7)
    }

    /// The least sum of the edges' squared loads that any placement has, by counting seats.
    ///
    /// With three domains or more, a domain has at most one seat of each ledger, and with two, at
    /// most two. Within that, each seat in turn goes to the edge that has the fewest.
    fn least_squares(layout: &Layout) -> usize {
        let (edges, ledgers) = (Vec::from_iter(layout.edges()), layout.ledgers().len());
        let domains = BTreeSet::from_iter(edges.iter().map(|&edge| layout.domain(edge)));
        let domain_seats_max = ledgers * (4 - domains.len().min(3));
        let (mut loads, mut domain_seats) = (vec![0; edges.len()], BTreeMap::new());
        for _ in 0..ledgers * edges.len().min(3) {
            let has_room = |&at: &usize| {
                domain_seats.get(&layout.domain(edges[at])).unwrap_or(&0) < &domain_seats_max
                    && loads[at] < ledgers
            };
            let at = (0..edges.len()).filter(has_room).min_by_key(|&at| loads[at]).unwrap();
            loads[at] += 1;
            *domain_seats.entry(layout.domain(edges[at])).or_insert(0) += 1;
        }
        loads.iter().map(|load| load * load).sum()
    }

    #[test]
    fn equal_zones_are_loaded_evenly_at_first_and_after_growing_and_retiring() {
        for (edges, zones) in [(300, 4), (300, 5), (1000, 4), (999, 7)] {
            let zoned =
                |edges| Vec::from_iter((0..edges).map(|at| (at * zones / edges).to_string()));
            let layout = Layout::for_domains(zoned(edges)).unwrap();
            check_placement(&layout);
            let layout = grown(&layout, zoned(60)).settled();
            check_placement(&layout);
            let moving = layout.retiring(EdgeId(7)).unwrap();
            assert!(moving.arriving.len() <= 3, "{:?}", moving.arriving);
            check_placement(&moving.settled());
        }
    }

    fn check_placement(layout: &Layout) {
        layout.check().unwrap();
        let loads = Vec::from_iter(layout.edges().map(|edge| layout.ledgers_of(edge).count()));
        let squares: usize = loads.iter().map(|load| load * load).sum();
        assert_eq!(squares, least_squares(layout), "loads of {loads:?} in {layout:?}");
        let domains = BTreeSet::from_iter(layout.edges().map(|edge| layout.domain(edge)));
        for ledger in layout.ledgers() {
            let keepers = layout.keepers(ledger);
            assert_eq!(keepers.len(), layout.edges().count().min(3));
            let used = BTreeSet::from_iter(keepers.iter().map(|&edge| layout.domain(edge)));
            assert_eq!(used.len(), domains.len().min(3), "{layout:?}");
        }
    }

    proptest! {
        #[test]
        fn any_zones_are_loaded_as_evenly_as_they_can_be(
            zones in prop_oneof![vec("[ab]", 1..60), vec("a|[a-c]", 1..60), vec("[a-e]", 1..60)],
            is_sorted: bool,
        ) {
            let mut zones = zones;
            if is_sorted {
                zones.sort();
            }
            check_placement(&Layout::for_domains(zones).unwrap());
        }

        #[test]
        fn keepers_sit_in_as_many_domains_as_there_are_and_no_move_costs_a_copy(
            first in domains(),
            changes in vec((domains(), any::<Option<u16>>()), 0..8),
        ) {
            let mut layout = Layout::for_domains(first).unwrap();
            check_placement(&layout);
            for (added, retired) in changes {
                let moving = match retired {
                    Some(seat) => layout.retiring(EdgeId(seat % layout.edge_count())),
                    None => Ok(grown(&layout, added)),
                };
                let Ok(moving) = moving else { continue };
                let is_kept = |ledger| moving.keepers(ledger).starts_with(layout.keepers(ledger));
                prop_assert!(layout.ledgers().all(is_kept));
                layout = moving.settled();
                check_placement(&layout);
            }
        }
    }
}
