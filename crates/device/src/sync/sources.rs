//! Where a pack is fetched from, and which of those places have lately failed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Platform;

/// For how long a source is passed over after it has failed where a later one worked.
const AVOID_FOR: Duration = Duration::from_secs(10 * 60);

/// A place that may have a pack. Only the last is trusted, and none is shown the token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The cache at this URL, which the edge has named.
    Cache(String),
    /// The edge, by plain HTTP. A network that blocks this does so for every edge.
    Plain,
    /// The edge, over the sync's own connection.
    Tls,
}

/// The sources that have lately failed, and when.
#[derive(Default)]
pub(super) struct Sources(BTreeMap<Source, Duration>);

impl Sources {
    /// The sources to try, cheapest for the cluster first.
    pub(super) fn in_order(
        &mut self,
        cache: Option<String>,
        platform: Platform,
        now: Duration,
    ) -> Vec<Source> {
        self.0.retain(|_, failed_at| now.saturating_sub(*failed_at) < AVOID_FOR);
        let plain = (platform == Platform::Native).then_some(Source::Plain);
        let untrusted = cache.map(Source::Cache).into_iter().chain(plain);
        untrusted.filter(|source| !self.0.contains_key(source)).chain([Source::Tls]).collect()
    }

    /// Passes over `failed` for a while.
    pub(super) fn avoid(&mut self, failed: &[Source], now: Duration) {
        self.0.extend(failed.iter().map(|source| (source.clone(), now)));
    }
}

#[cfg(test)]
mod tests {
    use super::{Source::*, *};

    #[test]
    fn a_source_that_failed_is_passed_over_for_a_while() {
        let (mut sources, now) = (Sources::default(), Duration::ZERO);
        let (a, b) = (|| "http://a".to_owned(), || "http://b".to_owned());
        sources.avoid(&[Cache(a()), Plain], now);
        assert_eq!(sources.in_order(Some(a()), Platform::Native, now), [Tls]);
        assert_eq!(sources.in_order(Some(b()), Platform::Native, now), [Cache(b()), Tls]);
        assert_eq!(
            sources.in_order(Some(a()), Platform::Native, now + AVOID_FOR),
            [Cache(a()), Plain, Tls]
        );
    }

    #[test]
    fn a_page_asks_no_edge_by_plain_http() {
        let order = Sources::default().in_order(None, Platform::Browser, Duration::ZERO);
        assert_eq!(order, [Tls]);
    }
}
