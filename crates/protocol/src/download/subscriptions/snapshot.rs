//! Replacing an archive's applied pieces by new ones that hold only what is alive.
//!
//! It is done between a download's removed dots and its rows, when least is alive. The download's own
//! pieces stay as they are, so the more it changes, the less there is to write.

use driftwood_flow::{Derivation, Edition, ViewState};
use driftwood_lattice::{Dot, DotSet};

use super::{
    archive::Archive, keys_read::KeysRead, names::Names, past_bounds, recall, survey::Survey,
};
use crate::{
    Storage,
    download::{
        Cursor, Request,
        format::{Codebook, EncodedRecord, Header, Seen, Writer, encode_removed_dots, string},
    },
};

/// Small enough that writing one piece, or reading it, takes little memory.
const PIECE_BYTES: u32 = 128 << 10;

/// Replaces the applied pieces by `state`, and by the values that it or the `coming` pieces need.
/// Drops the other `names`, but for some if it `keeps_spares`. It relies on the values that those pieces
/// bring, so they must be kept. If the keys `in_use` are given, the other bounds become [`past_bounds`].
pub(super) fn write(
    disk: &mut dyn Storage,
    archive: &mut Archive,
    state: &ViewState,
    in_use: Option<KeysRead>,
    names: &mut Names,
    coming: &Survey,
    keeps_spares: bool,
) {
    archive.drop_applied(disk);
    let (removed_dots, _) = encode_removed_dots(state.dead().runs(), usize::MAX);
    let (codebook, writer) = (Codebook::default(), Writer::new(vec![removed_dots]));
    let kept = names.flags(coming.brought());
    let mut snapshot = Snapshot { disk, archive, codebook, writer, names, kept };
    for (carrier, derivations) in state.carriers().enumerate() {
        for Derivation { row, support } in derivations {
            let support = support.dots();
            let cells = || support.iter().filter_map(|&dot| Some((dot, names.get(dot)?)));
            let record = snapshot.codebook.derivation(carrier, row, &support, cells);
            snapshot.add(&record, &support);
        }
    }
    for &name in coming.reused() {
        snapshot.add_value(name);
        snapshot.flush_if_full();
    }
    let is_used = snapshot.kept.clone();
    let spares = keeps_spares.then(|| names.choose_spares(&is_used, coming.brought_bytes));
    for &place in spares.iter().flatten() {
        snapshot.add_value(names.name(place));
        snapshot.flush_if_full();
    }
    for &(loser, winner) in state.shadows() {
        let record = snapshot.codebook.shadow(loser, winner);
        snapshot.add(&record, &[]);
    }
    let is_past = |place: &(_, _)| {
        in_use.as_ref().is_some_and(|keys| recall::may_wait(&place.1) && !keys.contains(place))
    };
    let past = state.bounds().iter().filter(|it| is_past(it.0));
    past_bounds::keep(snapshot.disk, snapshot.archive.relation(), past);
    for ((tally, key), &level) in state.bounds().iter().filter(|it| !is_past(it.0)) {
        let record = snapshot.codebook.bound(*tally, key, level);
        snapshot.add(&record, &[]);
    }
    snapshot.flush();
    names.follow_snapshot(&is_used, spares.unwrap_or_default());
}

/// The same between two downloads, with no spares. Nothing may be staged.
pub(super) fn write_alone(
    disk: &mut dyn Storage,
    archive: &mut Archive,
    edition: Edition,
    state: &ViewState,
    in_use: Option<KeysRead>,
    names: &mut Names,
) {
    write(disk, archive, state, in_use, names, &Survey::default(), false);
    // Only the piece after a snapshot says which edition both are of.
    let header = Header::bare(edition.relation, Seen::Also(DotSet::new()));
    let empty = Writer::default().finish(&header, &Codebook::default()).concat();
    archive.stage(disk, &Request::first(edition, Cursor::default(), PIECE_BYTES), &empty);
    archive.apply();
}

struct Snapshot<'a> {
    disk: &'a mut dyn Storage,
    archive: &'a mut Archive,
    codebook: Codebook,
    writer: Writer,
    names: &'a Names,
    /// Whether each of the names is on the disk, or is about to be.
    kept: Vec<bool>,
}

impl Snapshot<'_> {
    fn add(&mut self, record: &EncodedRecord<'_>, support: &[Dot]) {
        self.writer.records.copy(record.shape, [&record.bytes, &[]]);
        record.named.iter().for_each(|&(index, _)| self.add_value(support[index]));
        self.flush_if_full();
    }

    fn add_value(&mut self, name: Dot) {
        let Some((place, value)) = self.names.place(name).zip(self.names.get(name)) else { return };
        if !std::mem::replace(&mut self.kept[place], true) {
            let start = self.codebook.value(name, value);
            let bytes = string(value).unwrap_or_default();
            self.writer.values.copy(start.shape, [&start.bytes, bytes]);
        }
    }

    fn flush_if_full(&mut self) {
        if self.writer.bytes() >= PIECE_BYTES as usize {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let relation = self.archive.relation();
        let header = Header::bare(relation, Seen::Also(DotSet::new()));
        let piece = std::mem::take(&mut self.writer).finish(&header, &self.codebook).concat();
        // A stored request serves only to decode its piece, which needs no form.
        let request = Request::first(Edition { relation, form: 0 }, Cursor::default(), PIECE_BYTES);
        self.archive.add_to_snapshot(self.disk, &request, &piece);
    }
}
