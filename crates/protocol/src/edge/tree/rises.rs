//! A stream of reports, each coded by how much its totals have risen since the one before.
//!
//! Both ends keep a [`Model`]: the last total of each key, and how fast it has lately risen. A report
//! then needs only the error of the model's guess for each key, in a [Rice code](super::rice). Only dense
//! runs of small integer keys are modelled. All else goes as it is.
//!
//! Invariant: a [`Frame`] gives exactly the absolute totals that it was made from, or nothing. It names the
//! model that it needs by a checksum of all the totals so far, and has the next such checksum. So no rise is
//! ever added to the tree, which may have heard more than the stream has told it.
//!
//! Cost: six bytes a key at each end, while the stream lasts. In a storm a total takes about four bits.

use std::{collections::BTreeMap, hint::select_unpredictable};

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::Lane;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Entries,
    entries::{DenseLane, Names, Unpacked, each_marked},
    numbers::Numbers,
    rice::{Reader, WIDTH_MAX, Writer},
    vector::{Counts, PAGE},
};
use crate::{
    cell::{Group, Keys, mix},
    stored,
};

/// A model has at most this many keys, whatever a peer sends.
const KEYS_MAX: usize = 1 << 21;
/// How much of a key's rate is left after each report. More guesses steady traffic better, and less
/// follows a change sooner. As all the arithmetic here, it is part of the encoding.
const DECAY: f32 = 0.75;
/// Guesses of the same length in bits share a Rice width.
const CLASSES: usize = 33;

#[derive(Default)]
pub(super) struct Model {
    lanes: BTreeMap<(RelationId, Lane), LaneModel>,
    keys: usize,
    /// 0 before the first frame.
    checksum: u64,
}

#[derive(Default)]
struct LaneModel {
    /// By key. 0 for one that the stream has not had, which takes no code.
    totals: Counts,
    /// A decaying sum of each key's rises, as the upper half of an `f32`. Its length is a multiple of 8.
    rates: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Frame {
    /// The model's checksums.
    before: u64,
    pub after: u64,
    runs: Vec<Run>,
    /// The totals that are not coded as rises.
    plain: Entries,
}

/// A rise, perhaps of 0, for each key of one lane that the stream has had.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    lane: (RelationId, Lane),
    /// A key's guess is its rate times this.
    scale: f32,
    /// By class.
    widths: Vec<u8>,
    codes: Bytes,
}

impl Frame {
    pub fn is_first(&self) -> bool {
        self.before == 0
    }

    pub fn has_rises(&self) -> bool {
        !self.runs.is_empty()
    }
}

impl Model {
    pub fn encode(&mut self, totals: &Unpacked) -> Frame {
        let (before, mut runs, mut plain) = (self.checksum, Vec::new(), totals.rest.clone());
        for &DenseLane { tally, lane, ref numbers, count } in &totals.lanes {
            // A run takes a bit or more for each key, risen or not.
            let model = self.lanes.get_mut(&(tally, lane)).filter(|_| 8 * count >= numbers.len());
            let Some(model) = model else {
                plain.push_dense(tally, lane, numbers);
                continue;
            };
            let (rises, rest) = model.split(numbers);
            let (run, checksum) = model.encode((tally, lane), &rises);
            runs.push(run);
            self.checksum = mix(self.checksum, checksum);
            plain.push_dense(tally, lane, &rest);
        }
        self.learn(&plain);
        Frame { before, after: self.checksum, runs, plain }
    }

    /// Whether `frame` is the next of this stream.
    pub fn is_followed_by(&self, frame: &Frame) -> bool {
        self.checksum == frame.before
    }

    /// The totals of the next frame. After `None` the model is of no more use.
    pub fn decode(&mut self, frame: &Frame) -> Option<Unpacked> {
        let (mut totals, mut keys_left) = (Unpacked::from(frame.plain.clone()), self.keys);
        for run in &frame.runs {
            let model = self.lanes.get_mut(&run.lane)?;
            keys_left = keys_left.checked_sub(model.rates.len())?;
            let (risen, checksum) = model.decode(run)?;
            self.checksum = mix(self.checksum, checksum);
            totals.lanes.push(risen);
        }
        self.learn(&frame.plain);
        (self.checksum == frame.after).then_some(totals)
    }

    /// Takes in the totals that went as they are. Only a dense run begins or widens a lane.
    fn learn(&mut self, plain: &Entries) {
        for (names, numbers) in &plain.0 {
            match *names {
                Names::Marked { tally, lane, ref bits } => {
                    let known = self.lanes.get(&(tally, lane)).map_or(0, |it| it.rates.len());
                    let more = (8 * bits.len()).saturating_sub(known);
                    if bits.is_empty() || self.keys + more > KEYS_MAX {
                        continue;
                    }
                    self.keys += more;
                    let model = self.lanes.entry((tally, lane)).or_default();
                    model.rates.reserve_exact(more);
                    model.rates.resize(known + more, 0);
                    each_total(bits, numbers, |key, total| model.learn(key.into(), total));
                }
                Names::Listed(Group { tally, lane, keys: Keys::Ints(ref keys) }) => {
                    if let Some(model) = self.lanes.get_mut(&(tally, lane)) {
                        keys.iter().zip(numbers.iter()).for_each(|(&key, it)| model.learn(key, it));
                    }
                }
                Names::Listed(_) => {}
            }
        }
        self.checksum = mix(self.checksum, xxh3_64(&stored::encode(plain))) | 1;
    }
}

impl LaneModel {
    fn learn(&mut self, key: i64, total: u64) {
        if (0..self.rates.len() as i64).contains(&key) && self.totals.get(key as u32) < total {
            self.totals.set(key as u32, total);
        }
    }

    /// The rise of each key, and the totals that are no rises of a known one. The second is empty if there are none.
    fn split(&self, totals: &[u64]) -> (Vec<u64>, Vec<u64>) {
        let (mut rises, mut rest) = (vec![0; self.rates.len().max(totals.len())], Vec::new());
        for (page, (rises, some)) in rises.chunks_mut(PAGE).zip(totals.chunks(PAGE)).enumerate() {
            let mut last = [0; PAGE];
            self.totals.read_page(page as u32, &mut last);
            for (at, ((rise, &total), &last)) in rises.iter_mut().zip(some).zip(&last).enumerate() {
                let is_rise = (0 < last) & (last < total);
                *rise = select_unpredictable(is_rise, total.wrapping_sub(last), 0);
                if !is_rise & (total > 0) {
                    rest.resize(totals.len(), 0);
                    rest[page * PAGE + at] = total;
                }
            }
        }
        rises.truncate(self.rates.len());
        (rises, rest)
    }

    /// Adds a rise to each key, and returns a checksum of the totals. `rise_of` is asked about each key that
    /// takes a code, in order, with the guess of its rise. `rose` is given each page's rises and new totals.
    #[inline]
    fn advance(
        &mut self,
        scale: f32,
        mut rise_of: impl FnMut(usize, u32) -> u64,
        mut rose: impl FnMut(&[u64], &[u64]),
    ) -> u64 {
        let (mut checksum, mut totals) = (0_u64, [0; PAGE]);
        let (mut guesses, mut rises, mut capped) = ([0; PAGE], [0; PAGE], [0; PAGE]);
        for (page, rates) in self.rates.chunks_mut(PAGE).enumerate() {
            self.totals.read_page(page as u32, &mut totals);
            // Each code's place depends on the one before, so all else is done in loops of its own.
            for (guess, &rate) in guesses.iter_mut().zip(&*rates) {
                *guess = (widen(rate) * scale + 0.25) as u32;
            }
            for at in 0..rates.len().min(PAGE) {
                let rise = if totals[at] > 0 { rise_of(page * PAGE + at, guesses[at]) } else { 0 };
                let total = totals[at].saturating_add(rise);
                (totals[at], rises[at], capped[at]) =
                    (total, rise, rise.min(i32::MAX as u64) as i32);
                checksum = (checksum.rotate_left(23) ^ total).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            }
            for (rate, &rise) in rates.iter_mut().zip(&capped) {
                // The small constant keeps a rate from decaying into subnormal numbers, which are slow.
                *rate = ((widen(*rate) * DECAY + rise as f32 + 1e-6).to_bits() >> 16) as u16;
            }
            self.totals.set_page(page as u32, &totals);
            rose(&rises[..rates.len()], &totals[..rates.len()]);
        }
        checksum
    }

    fn encode(&mut self, lane: (RelationId, Lane), rises: &[u64]) -> (Run, u64) {
        let scale = self.scale(rises);
        let (mut classes, mut errors) = (vec![0_u8; rises.len()], vec![0; rises.len()]);
        // A width follows the mean length of its errors, which a few wild ones hardly move.
        let (mut counts, mut lengths, mut coded) = ([0_u32; CLASSES], [0_u32; CLASSES], 0);
        let rise_of = |key: usize, guess: u32| {
            let (class, error) = (class(guess), fold(rises[key], guess.into()));
            (classes[coded], errors[coded]) = (class as u8, error);
            coded += 1;
            counts[class] += 1;
            lengths[class] += u64::BITS - error.leading_zeros();
            rises[key]
        };
        let checksum = self.advance(scale, rise_of, |_, _| {});
        let width = |(count, length): (u32, u32)| {
            (length.saturating_sub(count / 4) / count.max(1)).min(WIDTH_MAX.into()) as u8
        };
        let widths = Vec::from_iter(counts.into_iter().zip(lengths).map(width));
        let mut codes = Writer::default();
        for (&class, &error) in classes[..coded].iter().zip(&errors) {
            codes.write(error, widths[usize::from(class)]);
        }
        (Run { lane, scale, widths, codes: codes.finish().into() }, checksum)
    }

    /// The median ratio of rises to rates among some parts of the keys, so that no one key decides it.
    fn scale(&self, rises: &[u64]) -> f32 {
        let part = rises.len().div_ceil(15);
        let ratio = |(rises, rates): (&[u64], &[u16])| {
            let risen = rises.iter().fold(0_u64, |sum, &it| sum.saturating_add(it));
            risen as f32 / rates.iter().map(|&it| widen(it)).sum::<f32>().max(1.0)
        };
        let mut ratios = Vec::from_iter(rises.chunks(part).zip(self.rates.chunks(part)).map(ratio));
        ratios.sort_by(f32::total_cmp);
        ratios[ratios.len() / 2]
    }

    /// The totals of the keys that have risen, and the checksum.
    fn decode(&mut self, run: &Run) -> Option<(DenseLane, u64)> {
        let widths = <[u8; CLASSES]>::try_from(&*run.widths).ok()?.map(|it| it.min(WIDTH_MAX));
        let (mut numbers, mut count) = (Vec::with_capacity(self.rates.len()), 0);
        let mut codes = Reader::new(&run.codes);
        let rise_of = |_, guess: u32| unfold(codes.read(widths[class(guess)]), guess.into());
        let checksum = self.advance(run.scale, rise_of, |rises, totals| {
            count += rises.iter().filter(|&&rise| rise > 0).count();
            let if_risen = |(&rise, &total): (&u64, &u64)| select_unpredictable(rise > 0, total, 0);
            numbers.extend(rises.iter().zip(totals).map(if_risen));
        });
        Some((DenseLane { tally: run.lane.0, lane: run.lane.1, numbers, count }, checksum))
    }
}

fn each_total(bits: &[u8], numbers: &Numbers, mut visit: impl FnMut(u32, u64)) {
    let mut totals = numbers.iter();
    each_marked(bits, |key| visit(key, totals.next().unwrap_or(0)));
}

#[inline]
fn widen(rate: u16) -> f32 {
    f32::from_bits(u32::from(rate) << 16)
}

#[inline]
fn class(guess: u32) -> usize {
    (u32::BITS - guess.leading_zeros()) as usize
}

/// Numbers the rises by their distance from `guess`: itself, one more, one less, and so on. Beyond
/// twice the guess there are only greater ones left, which keep their own numbers.
#[inline]
fn fold(rise: u64, guess: u64) -> u64 {
    let near = rise.abs_diff(guess).wrapping_mul(2).wrapping_sub(u64::from(rise > guess));
    select_unpredictable(rise > 2 * guess, rise, near)
}

#[inline]
fn unfold(error: u64, guess: u64) -> u64 {
    let (above, below) = (guess.wrapping_add(error / 2 + 1), guess.wrapping_sub(error / 2));
    let near = select_unpredictable(error % 2 == 1, above, below);
    select_unpredictable(error > 2 * guess, error, near)
}

#[cfg(test)]
mod tests {
    use driftwood_flow::App;
    use proptest::{collection::vec, prelude::*};

    use super::{super::Cells, *};

    fn app() -> App {
        App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap()
    }

    /// The totals that are not 0, by key.
    fn report(totals: &[u64]) -> Unpacked {
        let (tally, count) =
            (app().find("c").unwrap(), totals.iter().filter(|it| **it > 0).count());
        let lane = DenseLane { tally, lane: Lane::Up, numbers: totals.to_vec(), count };
        Unpacked { lanes: vec![lane], rest: Entries::default() }
    }

    fn totals() -> impl Strategy<Value = Vec<u64>> {
        vec((any::<u64>(), 0..80_u32).prop_map(|(it, by)| it.unbounded_shr(by)), 0..40)
    }

    proptest! {
        #[test]
        fn any_reports_come_back_exactly(steps in vec((totals(), any::<u64>(), any::<bool>()), 1..8)) {
            let (mut sender, mut receiver) = (Model::default(), Model::default());
            let (mut cells, mut all) = (Cells::new(app().into(), 0), [0_u64; 40]);
            for (mut totals, left_out, are_rises) in steps {
                for (key, total) in totals.iter_mut().enumerate().filter(|_| are_rises) {
                    all[key] += *total >> 20;
                    *total = all[key] * (left_out >> key & 1);
                }
                let sent = report(&totals);
                let received = receiver.decode(&sender.encode(&sent)).unwrap();
                let [sent, received] = [sent, received].map(|it| BTreeMap::from_iter(cells.resolve(&it.pack())));
                prop_assert_eq!(sent, received);
            }
        }

        #[test]
        fn a_damaged_frame_gives_the_same_totals_or_none(codes: Vec<u8>, scale: f32, width: u8) {
            let (mut sender, mut receiver) = (Model::default(), Model::default());
            receiver.decode(&sender.encode(&report(&[5; 16]))).unwrap();
            let mut frame = sender.encode(&report(&[9; 16]));
            let (lane, widths) = (frame.runs[0].lane, vec![width; CLASSES]);
            frame.runs[0] = Run { lane, scale, widths, codes: codes.into() };
            if let Some(entries) = receiver.decode(&frame) {
                prop_assert!(Cells::new(app().into(), 0).resolve(&entries.pack()).all(|it| it.1 == 9));
            }
        }
    }

    #[test]
    fn a_frame_gives_nothing_after_a_lost_one_or_a_second_time() {
        let mut sender = Model::default();
        let frames = [5, 9, 20].map(|total| sender.encode(&report(&[total; 16])));
        for order in [&[0, 2][..], &[0, 1, 1]] {
            let (mut receiver, (&last, first)) = (Model::default(), order.split_last().unwrap());
            assert!(first.iter().all(|&it| receiver.decode(&frames[it]).is_some()));
            assert!(!receiver.is_followed_by(&frames[last]));
            assert!(receiver.decode(&frames[last]).is_none());
        }
    }

    #[test]
    fn totals_that_rise_about_steadily_take_a_few_bits_each() {
        let (mut model, mut totals) = (Model::default(), vec![1 << 20; 4000]);
        let frames = (0..6).map(|step| {
            (0..).zip(&mut totals).for_each(|(key, it)| *it += key % 200 + mix(key, step) % 8);
            model.encode(&report(&totals))
        });
        let sizes = Vec::from_iter(frames.map(|it| stored::encode(&it).len()));
        assert!(8 * sizes[5] < 5 * 4000, "{sizes:?}");
    }
}
