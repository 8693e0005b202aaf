//! Matching a text against a pattern of `%` and `_`.
//!
//! Cost: linear in the text. Most patterns are words between `%`s, which are searched for.
//! Backtracking is fastest on nearly every other, but can take the
//! text's length times the pattern's. So after a few steps a character, an automaton takes over.

use foldhash::HashMap;

const STEPS_PER_BYTE_MAX: usize = 4;

/// `escape` makes the pattern's next character stand for itself.
pub(super) fn is_like(text: &str, pattern: &str, escape: Option<char>) -> bool {
    if is_searched_for(pattern, escape) {
        return by_search(text, pattern);
    }
    let steps = STEPS_PER_BYTE_MAX * (text.len() + pattern.len());
    by_backtracking(text, pattern, escape, steps)
        .unwrap_or_else(|| by_automaton(text, pattern, escape))
}

/// Whether `pattern` is only words between `%`s.
pub(super) fn is_searched_for(pattern: &str, escape: Option<char>) -> bool {
    escape.is_none() && !pattern.contains('_')
}

/// How many times as long as a search any other pattern may take. The automaton grows with its length.
pub(super) fn slowness(pattern_bytes: u64) -> u64 {
    8 + pattern_bytes / 16
}

/// For a pattern whose only wildcard is `%`. The earliest place of each word leaves the most for the rest.
fn by_search(text: &str, pattern: &str) -> bool {
    let is_any = |byte: u8| byte == b'%';
    let Some((first, last)) =
        pattern.bytes().position(is_any).zip(pattern.bytes().rposition(is_any))
    else {
        return text == pattern;
    };
    let rest =
        text.strip_prefix(&pattern[..first]).and_then(|it| it.strip_suffix(&pattern[last + 1..]));
    let between = pattern.get(first + 1..last).unwrap_or_default();
    rest.is_some_and(|rest| match between.bytes().any(is_any) {
        // It is several times as fast as `find`.
        false => rest.contains(between),
        true => {
            between.split('%').try_fold(rest, |rest, word| Some(rest.split_once(word)?.1)).is_some()
        }
    })
}

/// Only the latest `%` is ever retried: whatever an earlier one could absorb, it can too.
/// None if it takes more than `steps`.
fn by_backtracking(text: &str, pattern: &str, escape: Option<char>, steps: usize) -> Option<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    for _ in 0..=steps {
        let matched = match pattern.next() {
            None if text.as_str().is_empty() => return Some(true),
            None => false,
            next if next == escape => pattern.next().is_some_and(|c| text.next() == Some(c)),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            next => text.next() == next,
        };
        if !matched {
            let Some((rest, after_percent)) = &mut retry else { return Some(false) };
            if rest.next().is_none() {
                return Some(false);
            }
            (text, pattern) = (rest.clone(), after_percent.clone());
        }
    }
    None
}

/// Shift-and: bit `n` of the state says that the text so far matches the pattern's first `n`
/// characters, not counting `%`.
fn by_automaton(text: &str, pattern: &str, escape: Option<char>) -> bool {
    let none = vec![0_u64; pattern.len() / 64 + 1];
    // The bits that a character reaches from the bit before, that any does, and that any keeps.
    let (mut by_letter, mut by_any, mut kept) = (HashMap::default(), none.clone(), none.clone());
    let (mut pattern, mut last) = (pattern.chars(), 0);
    while let Some(next) = pattern.next() {
        let is_escape = Some(next) == escape;
        let Some(letter) = (if is_escape { pattern.next() } else { Some(next) }) else {
            return false;
        };
        last += usize::from(is_escape || letter != '%');
        let bits = match letter {
            '%' if !is_escape => &mut kept,
            '_' if !is_escape => &mut by_any,
            _ => by_letter.entry(letter).or_insert_with(|| none.clone()),
        };
        bits[last / 64] |= 1 << (last % 64);
    }
    let mut state = none.clone();
    state[0] = 1;
    for letter in text.chars() {
        let (reached, mut carry) = (by_letter.get(&letter).unwrap_or(&none), 0);
        for (at, word) in state.iter_mut().enumerate() {
            let moved = (*word << 1 | carry) & (reached[at] | by_any[at]);
            (carry, *word) = (*word >> 63, moved | *word & kept[at]);
        }
    }
    state[last / 64] >> (last % 64) & 1 == 1
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// Every string of up to `length` of `letters`.
    fn strings(letters: &str, length: usize) -> Vec<String> {
        let shorter = if length == 0 { Vec::new() } else { strings(letters, length - 1) };
        let longer =
            shorter.iter().flat_map(|end| letters.chars().map(move |c| format!("{c}{end}")));
        longer.chain([String::new()]).collect()
    }

    #[test]
    fn the_automaton_agrees_with_backtracking() {
        // The padding takes the pattern across the end of a word of the state.
        for (padding, escape) in [(0, None), (62, Some('!')), (0, Some('%'))] {
            let padded = |it: String| "x".repeat(padding) + &it;
            let texts = Vec::from_iter(strings("aé%", 4).into_iter().map(padded));
            for pattern in strings("aé%_!", 4).into_iter().map(padded) {
                for text in &texts {
                    let expected = by_backtracking(text, &pattern, escape, 10_000);
                    let found = by_automaton(text, &pattern, escape);
                    assert_eq!(Some(found), expected, "{text} LIKE {pattern}");
                    assert_eq!(is_like(text, &pattern, escape), found, "{text} LIKE {pattern}");
                }
            }
        }
    }

    #[test]
    fn the_worst_pattern_on_the_longest_text_takes_no_billions_of_steps() {
        let (text, pattern) = ("a".repeat(8 << 20), format!("%{}b", "a_".repeat(500)));
        let started = Instant::now();
        assert!(!is_like(&text, &pattern, None));
        assert!(started.elapsed() < Duration::from_secs(5), "{:?}", started.elapsed());
    }
}
