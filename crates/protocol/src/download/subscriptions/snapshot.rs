//! Replacing an archive's pieces by new ones that hold only what is alive.

use driftwood_flow::{Edition, ViewState};
use driftwood_lattice::{Dot, DotProbe, DotSet};

use super::{archive::Archive, names::Names};
use crate::{
    Storage,
    download::{
        Cursor, Request,
        format::{Codebook, Header, Record, Seen, Writer, encode_deaths, string},
    },
};

/// Small enough that writing one piece, or reading it, takes little memory.
const PIECE_BYTES: u32 = 128 << 10;

/// Writes `state` as the whole of `archive`, and drops those of `names` that it does not use.
pub(super) fn write(
    disk: &mut dyn Storage,
    archive: &mut Archive,
    state: &ViewState,
    names: &mut Names,
) {
    archive.clear(disk);
    let (deaths, _) = encode_deaths(state.dead().runs(), usize::MAX);
    let (codebook, writer, kept) =
        (Codebook::default(), Writer::new(vec![deaths]), vec![false; names.len()]);
    let mut snapshot = Snapshot { disk, archive, codebook, writer, names, kept };
    // Most dots of a support name nothing, which a probe tells sooner than a search.
    let all_names: DotSet = names.iter().collect();
    let is_name = DotProbe::new(&all_names);
    for (carrier, derivations) in state.carriers().enumerate() {
        for derivation in derivations {
            let cells = || {
                derivation
                    .support
                    .iter()
                    .filter(|&&dot| is_name.contains(dot))
                    .filter_map(|&dot| Some((dot, names.get(dot)?)))
            };
            let record = snapshot.codebook.derivation(carrier, derivation, cells);
            snapshot.add(&record, &derivation.support);
        }
    }
    for &(loser, winner) in state.shadows() {
        let record = snapshot.codebook.shadow(loser, winner);
        snapshot.add(&record, &[]);
    }
    for ((tally, key), &level) in state.bounds() {
        let record = snapshot.codebook.bound(*tally, key, level);
        snapshot.add(&record, &[]);
    }
    snapshot.flush();
    snapshot.archive.apply();
    let mut kept = snapshot.kept.into_iter();
    names.retain(|_| kept.next() == Some(true));
}

struct Snapshot<'a> {
    disk: &'a mut dyn Storage,
    archive: &'a mut Archive,
    codebook: Codebook,
    writer: Writer,
    names: &'a Names,
    /// Whether each of the names has been written.
    kept: Vec<bool>,
}

impl Snapshot<'_> {
    fn add(&mut self, record: &Record<'_>, support: &[Dot]) {
        self.writer.records.copy(record.shape, [&record.bytes, &[]]);
        for &(index, value) in &record.named {
            let place = self.names.place(support[index]).expect("it was found among the names");
            if !std::mem::replace(&mut self.kept[place], true) {
                let start = self.codebook.value(support[index], value);
                let bytes = string(value).unwrap_or_default();
                self.writer.values.copy(start.shape, [&start.bytes, bytes]);
            }
        }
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
        self.archive.stage(self.disk, &request, &piece);
    }
}
