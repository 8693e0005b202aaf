//! A [`DotSet`] laid out for a great many membership tests.
//!
//! Cost: building takes time and memory in proportion to the runs, whatever their lengths. A test
//! reads one bit. Where an actor's dots are too thinly spread for a bit each, they share bits, and a
//! test that finds its bit set asks the set itself.

use crate::{Actor, Dot, DotRun, DotSet, run_list::Runs};

/// A bitmap may take this many words for each run, plus [`SLACK_WORDS`], before it is rounded up.
const WORDS_PER_RUN: u64 = 16;
const SLACK_WORDS: u64 = 64;

/// Answers [`DotSet::contains`] several times faster.
#[derive(Clone, Debug)]
pub struct DotProbe<'a> {
    set: &'a DotSet,
    /// In order, and only those with dots in the set.
    actors: Vec<Span>,
}

#[derive(Clone, Debug)]
struct Span {
    actor: Actor,
    first: u64,
    last: u64,
    /// A bit for each dot from `first` to `last`, wrapping around after a power of two.
    bits: Vec<u64>,
    /// Whether no two dots share a bit.
    is_exact: bool,
}

impl<'a> DotProbe<'a> {
    /// A probe of `set`.
    pub fn new(set: &'a DotSet) -> Self {
        Self { set, actors: set.by_actor().map(Span::new).collect() }
    }

    /// Whether `dot` is a member.
    #[inline]
    pub fn contains(&self, dot: Dot) -> bool {
        let place = self.actors.binary_search_by_key(&dot.actor, |span| span.actor);
        let Ok(span) = place.map(|place| &self.actors[place]) else { return false };
        (span.first..=span.last).contains(&dot.seq) && {
            let bit = dot.seq - span.first;
            let word = span.bits[(bit / 64) as usize & (span.bits.len() - 1)];
            word >> (bit % 64) & 1 == 1 && (span.is_exact || self.set.contains(dot))
        }
    }

    /// Whether any of `dots` is a member.
    #[inline]
    pub fn contains_any(&self, dots: &[Dot]) -> bool {
        dots.iter().any(|&dot| self.contains(dot))
    }
}

impl Span {
    fn new((DotRun { actor, first, last }, runs): (DotRun, Runs<'_>)) -> Self {
        let words_needed = (last - first) / 64 + 1;
        let words_allowed = runs.clone().count() as u64 * WORDS_PER_RUN + SLACK_WORDS;
        let mut bits = vec![0; words_needed.min(words_allowed).next_power_of_two() as usize];
        let mut words_left = 2 * words_allowed;
        for run in runs {
            let (from, to) = (run.first - first, run.last - first);
            let Some(left) = words_left.checked_sub(to / 64 - from / 64 + 1) else {
                // Runs this long would set most bits anyway, and take for ever.
                return Self { actor, first, last, bits: vec![u64::MAX], is_exact: false };
            };
            words_left = left;
            set_bits(&mut bits, from, to);
        }
        Self { actor, first, last, is_exact: words_needed <= bits.len() as u64, bits }
    }
}

/// Sets the bits from `first` to `last`, a word at a time: old removed dots make long runs.
fn set_bits(bits: &mut [u64], first: u64, last: u64) {
    for word in first / 64..=last / 64 {
        let (low, high) = (first.max(word * 64) % 64, last.min(word * 64 + 63) % 64);
        bits[word as usize & (bits.len() - 1)] |= (u64::MAX << low) & (u64::MAX >> (63 - high));
    }
}
