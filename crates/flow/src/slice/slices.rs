//! The index of one sliced view: which derivations and which tally keys are in the slice of given claims.
//!
//! A derivation is known here only by an id and a fingerprint. Whoever sends or shows it keeps it,
//! in the form that they need, from its birth in one [`SliceDelta`] to its death in another.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use driftwood_lattice::{Dot, Level};
use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Selection,
    chains::Chain,
    index::{ClaimIndex, Reader},
    interner::Interner,
    memberships::Memberships,
};
use crate::{
    App, Claims, Derivation, Expr, Key, Need, Plan, RelationId, Value,
    graph::{Batch, Sign},
    view::cut::{CarrierLookup, Cut},
    view::masks::Mask,
};

/// Finds the slices of one view. See [`Replica::publish_slices`](crate::Replica::publish_slices).
pub struct Slices {
    carriers: Vec<Carrier>,
    /// See [`Cut::vital_slices`].
    vital: Vec<usize>,
    /// The roles that are sent nothing while one of those is empty. When it fills, their devices fetch the slice anew.
    barred_roles: Vec<String>,
    /// Each comes after those inside it.
    subqueries: Vec<Memberships>,
    /// For each condition under which a tally is scanned, the keys that have been written.
    scanned: Vec<(RelationId, ClaimIndex<Key>)>,
    lookups: Vec<CarrierLookup>,
    /// The id of each derivation, by its fingerprint.
    ids: Interner<[u8; 16]>,
    born: Vec<Born>,
    /// The ids that have lost a use since the last delta.
    released: BTreeSet<u32>,
    pub(crate) shadows: BTreeSet<(Dot, Dot)>,
    is_changed: bool,
    scratch: Vec<u8>,
}

/// All that is in one slice, and the terms under which a change may change that.
pub(super) struct SliceContents {
    /// In order, each once.
    pub ids: Vec<u32>,
    pub scanned_keys: Vec<(RelationId, Key)>,
    pub terms: HashSet<Key>,
}

struct Carrier {
    /// What holders get of a row. The rest only decides who they are.
    columns: Vec<Expr>,
    mask: Mask,
    index: ClaimIndex<u32>,
}

/// What one step did to the slices of a view, all taken together.
#[derive(Clone, Debug, Default)]
pub struct SliceDelta {
    /// The derivations that have come.
    pub born: Vec<Born>,
    /// The ids of those that have gone or been shadowed. A later delta may give them to others.
    pub died: Vec<u32>,
    /// Lower bounds of the levels that the view reads, as in a [`ViewState`](crate::ViewState).
    pub bounds: BTreeMap<(RelationId, Key), Level>,
}

/// A new derivation of a sliced view.
#[derive(Clone, Debug)]
pub struct Born {
    /// Stands for it until it dies. Ids are dense, and mean nothing on another replica.
    pub id: u32,
    /// The carrier that it belongs to.
    pub carrier: usize,
    /// What a holder gets.
    pub derivation: Derivation,
}

/// A derivation that is in some slice, and one way in which it is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// Its [id](Born::id).
    pub id: u32,
    membership: Chain,
}

impl Member {
    /// A derivation is at most this many members of one slice, however many memberships admit it.
    pub const MEMBERSHIPS_MAX: usize = 4;

    /// The sorted dots of the subqueries' rows that admit it. None if its own columns do.
    #[inline]
    pub fn membership(&self) -> &[Dot] {
        &self.membership
    }
}

impl Slices {
    /// An empty index, and the plans whose derivations it must be [fed](Self::apply). The first of
    /// those are the carriers', in their order.
    pub(crate) fn new(
        app: &App,
        view: RelationId,
        cut: &Cut,
        masks: &[Mask],
    ) -> (Self, Vec<Arc<Plan>>) {
        let mut slices = Self {
            carriers: Vec::new(),
            vital: cut.vital_slices(app, view),
            barred_roles: app.silently_given(view),
            subqueries: Vec::new(),
            scanned: Vec::new(),
            lookups: cut.lookups.clone(),
            ids: Interner::default(),
            born: Vec::new(),
            released: BTreeSet::new(),
            shadows: BTreeSet::new(),
            is_changed: false,
            scratch: Vec::new(),
        };
        let selections = Vec::from_iter(cut.carriers.iter().map(|it| Selection::of(it, app)));
        let mut inputs = Vec::from_iter(selections.iter().map(|it| it.input.clone()));
        for (Selection { condition, columns, .. }, mask) in selections.into_iter().zip(masks) {
            slices.add_subqueries(app, &condition, &mut inputs);
            slices.carriers.push(Carrier {
                columns,
                mask: mask.clone(),
                index: ClaimIndex::new(&condition, Vec::new()),
            });
        }
        let always = Expr::Literal(true.into());
        for (&tally, conditions) in &cut.whole_tallies {
            let index =
                |it: &Option<Expr>| ClaimIndex::new(it.as_ref().unwrap_or(&always), Vec::new());
            slices.scanned.extend(conditions.iter().map(|condition| (tally, index(condition))));
        }
        (slices, inputs)
    }

    /// The members of the slice of `claims`, by id, each once.
    ///
    /// It costs the memberships of these claims, and the rows that their equalities and lists select.
    pub fn members(&self, claims: &Claims) -> Vec<Member> {
        let mut reader = Reader { claims, answers: Vec::new(), searched: None };
        for subquery in &self.subqueries {
            let answer = subquery.answer(&reader);
            reader.answers.push((&subquery.query, answer));
        }
        let mut members = Vec::new();
        for (place, Carrier { index, .. }) in self.carriers.iter().enumerate() {
            let before = members.len();
            index.search(&reader, |found| {
                members.push(Member { id: *found.item, membership: found.chain });
            });
            if members.len() == before && self.vital_for(claims).contains(&place) {
                return Vec::new();
            }
        }
        if self.subqueries.is_empty() {
            // They are only their ids, which sort several times faster by themselves.
            let mut ids = Vec::from_iter(members.iter().map(|member| member.id));
            ids.sort_unstable();
            members.iter_mut().zip(ids).for_each(|(member, id)| member.id = id);
        } else {
            members.sort_unstable();
        }
        let mut count = 1;
        members.dedup_by(|next, kept| {
            count = if next.id == kept.id { count + usize::from(next != kept) } else { 1 };
            next == kept || count > Member::MEMBERSHIPS_MAX
        });
        members
    }

    /// The carriers without whose rows the holder of `claims` is sent no others.
    pub(crate) fn vital_for(&self, claims: &Claims) -> &[usize] {
        if self.barred_roles.iter().any(|it| it == claims.role()) { &self.vital } else { &[] }
    }

    /// Pairs of presence dots of one key of a table: the second hides whatever would rest on the first.
    pub fn shadows(&self) -> &BTreeSet<(Dot, Dot)> {
        &self.shadows
    }

    /// The keys whose bounds the holder of this row of `carrier` needs.
    pub fn looked_up(
        &self,
        carrier: usize,
        row: &[Value],
    ) -> impl Iterator<Item = (RelationId, Key)> {
        CarrierLookup::keys(&self.lookups, carrier, row)
    }

    /// The same keys, each with all that the holder may know of its level. A key may come twice.
    pub fn needs(
        &self,
        carrier: usize,
        row: &[Value],
    ) -> impl Iterator<Item = ((RelationId, Key), Need)> {
        self.lookups.iter().flat_map(move |lookup| {
            CarrierLookup::keys(std::slice::from_ref(lookup), carrier, row).flat_map(move |place| {
                let mut needs = Need::all_of(lookup, row);
                // A null limit needs nothing, as does one that every count has reached.
                let first = needs.next().unwrap_or(Need::Threshold(0));
                std::iter::once(first).chain(needs).map(move |need| (place.clone(), need))
            })
        })
    }

    /// Whether the view scans `tally`.
    pub fn scans(&self, tally: RelationId) -> bool {
        self.scanned.iter().any(|(scanned, _)| *scanned == tally)
    }

    /// The written keys that `claims` may see, of the tallies that the view scans. In order, each once.
    pub fn scanned_keys(&self, claims: &Claims) -> Vec<(RelationId, Key)> {
        let (reader, mut keys) =
            (Reader { claims, answers: Vec::new(), searched: None }, Vec::new());
        for (tally, index) in &self.scanned {
            index.search(&reader, |found| keys.push((*tally, found.item.clone())));
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Takes in changes of the plan at `input`. Returns them as holders get them, if it is a carrier's.
    pub(crate) fn apply(&mut self, input: usize, changes: &Batch<Derivation>) -> Batch<Derivation> {
        self.is_changed |= !changes.is_empty();
        let mut sent = Batch::default();
        if let Some(subquery) = input.checked_sub(self.carriers.len()) {
            changes.iter().for_each(|(it, sign)| self.subqueries[subquery].apply(it, sign));
            return sent;
        }
        for (Derivation { row, support }, sign) in changes.iter() {
            let Carrier { columns, mask, .. } = &self.carriers[input];
            let shown = mask.apply(&Expr::eval_row(columns, row));
            let derivation = Derivation { row: shown, support: support.clone() };
            let id = self.count(input, &derivation, sign);
            self.carriers[input].index.apply(row, id, sign);
            sent.push(derivation, sign);
        }
        sent
    }

    /// Notes that a key of a scanned tally is sent from now on, or is no more.
    pub(crate) fn apply_key(&mut self, tally: RelationId, key: &Key, sign: Sign) {
        for (_, index) in self.scanned.iter_mut().filter(|(scanned, _)| *scanned == tally) {
            index.apply(key, key.clone(), sign);
        }
    }

    /// What has happened since this was last called, with these `bounds`. None if nothing has.
    pub(crate) fn take_delta(
        &mut self,
        bounds: BTreeMap<(RelationId, Key), Level>,
    ) -> Option<SliceDelta> {
        let (mut born, mut died) = (take(&mut self.born), take(&mut self.released));
        died.retain(|&id| self.ids.free_if_unused(id));
        born.retain(|born| !died.remove(&born.id));
        let is_changed = take(&mut self.is_changed) || !bounds.is_empty();
        is_changed.then(|| SliceDelta { born, died: Vec::from_iter(died), bounds })
    }

    pub(super) fn search(&self, claims: &Claims) -> SliceContents {
        let (terms, mut ids, mut scanned_keys) = (RefCell::default(), Vec::new(), Vec::new());
        let mut reader = Reader { claims, answers: Vec::new(), searched: Some(&terms) };
        for subquery in &self.subqueries {
            let answer = subquery.answer(&reader);
            reader.answers.push((&subquery.query, answer));
        }
        self.carriers.iter().for_each(|it| it.index.search(&reader, |found| ids.push(*found.item)));
        for (tally, index) in &self.scanned {
            index.search(&reader, |found| scanned_keys.push((*tally, found.item.clone())));
        }
        ids.sort_unstable();
        ids.dedup();
        SliceContents { ids, scanned_keys, terms: terms.take() }
    }

    /// The terms under which anything has changed since the last call. None are noted before the first.
    pub(super) fn take_touched(&mut self) -> HashSet<Key> {
        let carriers = self.carriers.iter_mut().map(|it| &mut it.index.touched);
        let subqueries = self.subqueries.iter_mut().map(|it| &mut it.index.touched);
        let scanned = self.scanned.iter_mut().map(|(_, index)| &mut index.touched);
        let all = carriers.chain(subqueries).chain(scanned);
        all.filter_map(|touched| touched.replace(HashSet::default())).flatten().collect()
    }

    fn add_subqueries(&mut self, app: &App, condition: &Expr, inputs: &mut Vec<Arc<Plan>>) {
        for query in condition.subqueries() {
            if self.subqueries.iter().all(|known| known.query != *query) {
                let selection = Selection::of(query, app);
                self.add_subqueries(app, &selection.condition, inputs);
                inputs.push(selection.input.clone());
                self.subqueries.push(Memberships::new(query.clone(), selection));
            }
        }
    }

    /// Counts one use more or less of a derivation, and returns its id.
    fn count(&mut self, carrier: usize, derivation: &Derivation, sign: Sign) -> u32 {
        self.scratch.clear();
        let whole = (carrier, &derivation.row, &*derivation.support.dots());
        self.scratch = postcard::to_extend(&whole, take(&mut self.scratch)).expect("it serializes");
        let fingerprint = xxh3_128(&self.scratch).to_le_bytes();
        if sign == Sign::Removed {
            let id = self.ids.release(&fingerprint);
            self.released.insert(id);
            return id;
        }
        let (id, is_new) = self.ids.acquire(fingerprint);
        self.born.extend(is_new.then(|| Born { id, carrier, derivation: derivation.clone() }));
        id
    }
}
