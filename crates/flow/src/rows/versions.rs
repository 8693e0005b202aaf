//! The rows of a device table, from the versions that a replica has of each.
//!
//! A key has several versions only if edges have taken writes to it apart, and until one of them rewrites it.

use std::borrow::Borrow;

use driftwood_lattice::{
    Dot, Lattice,
    table::{Incarnation, Table, Transition},
};

use super::{RowWrite, State, write::decode_state};
use crate::{
    App, Catalog, Date, Derivation, Key, Relation, RelationId, Row, Support, Value, read_ahead,
    view::ahead::touch_values,
};

/// The join of some versions, each of which ends with its state.
pub(crate) fn join<'a>(versions: impl IntoIterator<Item = &'a Row>) -> State {
    let mut states = versions.into_iter().filter_map(|row| decode_state(row.last()?));
    let mut all = states.next().unwrap_or_default();
    states.for_each(|state| _ = all.merge(&state));
    all
}

/// The versions of one key, joined.
pub(crate) struct Joined {
    state: State,
    support: Support,
}

impl Joined {
    fn of<'a>(versions: impl Iterator<Item = (Dot, &'a Incarnation<Row>)> + Clone) -> Self {
        let support = versions.clone().map(|(presence, _)| presence).collect();
        Self { state: join(versions.map(|(_, it)| it.row())), support }
    }

    /// The row that it shows under one file's `table`, resting on all its versions.
    pub fn derive(&self, table: &Relation, key: &Key) -> Option<Derivation> {
        Some(Derivation { row: table.row_in(key, &self.state)?, support: self.support.clone() })
    }
}

/// Each key from `first` on, with its row if it shows one.
pub(crate) fn starting_at<'a>(
    versions: &'a Table<Row>,
    table: &'a Relation,
    first: Key,
) -> impl Iterator<Item = (&'a Key, Option<Derivation>)> {
    let entries = versions.entries_from(first);
    let entries = read_ahead(entries, |(key, _, it)| key.len() ^ touch_values(it.row()));
    let (mut entries, mut of_key) = (entries.peekable(), Vec::new());
    std::iter::from_fn(move || {
        let &(key, ..) = entries.peek()?;
        of_key.clear();
        while let Some((_, presence, version)) = entries.next_if(|next| next.0 == key) {
            of_key.push((presence, version));
        }
        Some((key, Joined::of(of_key.iter().copied()).derive(table, key)))
    })
}

/// The versions of the keys from that of `start` on, as long as they agree with `prefix`. It leaves out the days
/// through `closed`.
pub(crate) fn stored<'a>(
    versions: &'a Table<Row>,
    table: &Relation,
    closed: Option<Date>,
    start: &[Value],
    prefix: &[Value],
) -> impl Iterator<Item = Row> + use<'a> {
    let [first, prefix] =
        [start, prefix].map(|it| Key::new(it.iter().take(table.key_len).cloned()));
    let open = closed.and_then(|it| Date::from_days(it.days() + 1)).map(|it| Key::new([it.into()]));
    let first = open.filter(|it| *it > first).unwrap_or(first);
    let within = versions.starting_at(first).take_while(move |(key, _)| key.starts_with(&prefix));
    read_ahead(within.map(|(_, version)| version.row()), |row| touch_values(row)).cloned()
}

/// For each key of these [`stored`] versions, its row if it shows one.
pub(crate) fn shown(
    table: impl Borrow<Relation>,
    versions: impl Iterator<Item = Row>,
) -> impl Iterator<Item = Option<Row>> {
    let (mut versions, mut of_key) = (versions.peekable(), Vec::new());
    std::iter::from_fn(move || {
        let (first, table) = (versions.next()?, table.borrow());
        let key = &first[..table.key_len];
        of_key.clear();
        of_key.extend(std::iter::from_fn(|| versions.next_if(|next| next.starts_with(key))));
        Some(table.row_in(key, &join([&first].into_iter().chain(&of_key))))
    })
}

/// What the coming or going of one version does to its key's row.
pub(crate) struct RowChange {
    pub key: Key,
    pub before: Joined,
    pub after: Joined,
    /// Whether the key is left with several versions.
    pub is_contested: bool,
}

impl RowChange {
    pub fn of(transition: &Transition<Row>, table: &Relation) -> Option<Self> {
        let &Transition { presence, before, after, .. } = transition;
        let changed = before.or(after)?.row();
        let rivals = Vec::from_iter(transition.rivals());
        let with =
            |own: Option<_>| Joined::of(rivals.iter().copied().chain(own.map(|it| (presence, it))));
        Some(Self {
            key: Key::new(changed[..table.key_len].iter().cloned()),
            before: with(before),
            after: with(after),
            is_contested: rivals.len() + usize::from(after.is_some()) > 1,
        })
    }
}

impl Catalog {
    /// All that it knows of one key of a device table.
    pub fn row_state(&self, table: RelationId, key: &Key) -> State {
        join(self.table(table.versions()).get(key).map(|(_, version)| version.row()))
    }

    /// Each version that it has of a row of one of the device tables of `app`.
    pub fn row_writes(&self, app: &App) -> impl Iterator<Item = RowWrite> {
        app.device_tables().flat_map(|table| {
            let versions = self.table(table.versions()).incarnations();
            versions.filter_map(move |(_, version)| RowWrite::decode(table, version.row()))
        })
    }

    /// What the versions of that key take.
    pub fn row_bytes(&self, table: RelationId, key: &Key) -> usize {
        let versions = self.table(table.versions()).get(key);
        versions.flat_map(|(_, it)| it.row().iter()).filter_map(Value::text_bytes).sum::<u64>() as _
    }
}
