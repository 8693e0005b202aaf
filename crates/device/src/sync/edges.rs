//! Which edge to try next.
//!
//! A device stays with an edge while it works: that edge keeps its ledger, and can send it the
//! smallest downloads. After a failure, [`Failover`] picks among those that have not asked for a pause.
//!
//! A link that drops is no failure of the edge. And a download whose pieces come from several edges
//! must fetch all its counts again, so one that moved at each drop would never end. After a drop
//! the device therefore leaves its edge only if that fails again when another has just answered.

use std::net::IpAddr;
use std::time::Duration;

use http::Uri;
use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::neighbourhood::Neighbourhood;
use super::{Failover, Platform, Reached};

/// No edge may send a device away for longer.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(10 * 60);

/// After so many drops another edge gets its turn, in case only the path to this one is bad.
const DROPS_MAX: u32 = 64;

/// An edge's URL cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongUrl {
    /// The list of them is empty.
    #[error("this device knows no edge; give it an edge's URL")]
    Missing,
    /// It is no URL, or not one that a token may be sent to.
    #[error("`{0}` is no edge's URL; write it as https://HOST:PORT")]
    Unfit(String),
}

pub(super) struct Edges {
    platform: Platform,
    rng: SmallRng,
    edges: Vec<Edge>,
    current: usize,
    configured: Vec<String>,
    /// `None` if the device is not to learn.
    learned: Option<Neighbourhood>,
    failover: Failover<String>,
    /// The next sync begins here. One lost packet must not move a device from its nearest edge for good.
    second_chance: Option<String>,
    stay: Option<Stay>,
}

/// The edge at which a sync was getting further when the link dropped.
struct Stay {
    url: String,
    drops: u32,
    link: Link,
}

/// What is known of the link since it last dropped.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Untried,
    /// The edge has failed since, but so may any other.
    MayBeDown,
    /// Another edge has then answered.
    Up,
}

struct Edge {
    url: String,
    /// When the wait that it asked for is over.
    ready_at: Duration,
    /// That wait is only for uploads.
    serves_downloads: bool,
    /// Its edge has retired. But the application names the address, and a new edge may have it by now.
    is_last_resort: bool,
    /// It gave no answer when it was last tried, and no sync has finished since.
    has_failed: bool,
}

impl Edges {
    pub(super) fn new(urls: Vec<String>, platform: Platform, seed: u64) -> Result<Self, WrongUrl> {
        let rng = SmallRng::seed_from_u64(seed);
        let (edges, current, configured, learned, failover, second_chance, stay) =
            Default::default();
        let mut edges = Self {
            platform,
            rng,
            edges,
            current,
            configured,
            learned,
            failover,
            second_chance,
            stay,
        };
        edges.configure(urls).map(|()| edges)
    }

    /// Starts again at the first of `urls`. Empty ones are a profile's retired edges.
    pub(super) fn configure(&mut self, urls: Vec<String>) -> Result<(), WrongUrl> {
        let urls = urls.iter().filter(|url| !url.is_empty());
        self.configured = urls
            .map(|url| checked_url(url, self.platform).map(Into::into))
            .collect::<Result<_, _>>()?;
        self.edges.clear();
        (self.second_chance, self.stay) = (None, None);
        self.rebuild();
        Ok(())
    }

    /// Whether it should ask an edge that names `revision` for its list.
    pub(super) fn is_older_than(&self, revision: u64) -> bool {
        self.learned.as_ref().is_some_and(|learned| learned.is_older_than(revision))
    }

    pub(super) fn learn(&mut self, learned: Neighbourhood) {
        self.learned = Some(learned);
        self.rebuild();
    }

    /// The configured edges and then the learned ones. Those that have retired come last.
    fn rebuild(&mut self) {
        let Neighbourhood { serving, retired, .. } = self.learned.clone().unwrap_or_default();
        let is_new = |url: &&String| {
            !self.configured.contains(url) && checked_url(url, self.platform).is_ok()
        };
        let urls = self.configured.iter().chain(serving.iter().filter(is_new));
        let edge = |url: &String| {
            let known = self.edges.iter().find(|edge| edge.url == *url);
            Edge {
                url: url.clone(),
                ready_at: known.map_or(Duration::ZERO, |it| it.ready_at),
                serves_downloads: known.is_some_and(|it| it.serves_downloads),
                is_last_resort: retired.contains(url) && !serving.contains(url),
                has_failed: false,
            }
        };
        let mut edges = Vec::from_iter(urls.map(edge));
        edges.sort_by_key(|edge| edge.is_last_resort);
        let in_use = self.edges.get(self.current).map(|edge| &edge.url);
        let goes_on = |edge: &Edge| Some(&edge.url) == in_use && !edge.is_last_resort;
        self.current = edges.iter().position(goes_on).unwrap_or(0);
        self.stay.take_if(|stay| edges.iter().all(|it| it.url != stay.url || it.is_last_resort));
        self.edges = edges;
    }

    /// Says whether the sync begins with an edge's second chance.
    pub(super) fn begin_sync(&mut self) -> bool {
        self.failover.begin_sync();
        // The others may have failed only because the device was offline.
        if self.edges.get(self.current).is_some_and(|edge| edge.is_last_resort) {
            self.current = 0;
        }
        let place = self.second_chance.take().and_then(|url| self.place_of(&url));
        place.inspect(|&place| self.current = place).is_some()
    }

    pub(super) fn finish_sync(&mut self, url: &str) {
        self.failover.finish(url.into());
        self.edges.iter_mut().for_each(|edge| edge.has_failed = false);
    }

    /// An attempt at `url` has broken off, after it got further there. The next is made at the same edge.
    pub(super) fn note_drop(&mut self, now: Duration, url: &str) {
        let drops = self.stay.take().filter(|it| it.url == url).map_or(0, |it| it.drops) + 1;
        match drops < DROPS_MAX {
            true => self.stay = Some(Stay { url: url.into(), drops, link: Link::Untried }),
            false => self.leave(now, url, Reached::Nothing, None),
        }
    }

    /// Leaves the edge at `url`, which is unavailable. Says whether it was tried only because of a drop.
    pub(super) fn note_failure(
        &mut self,
        now: Duration,
        url: &str,
        retry_after: Option<Duration>,
    ) -> bool {
        self.leave(now, url, Reached::Nothing, retry_after);
        let Some(stay) = self.stay.take_if(|it| it.url == url) else { return false };
        let link = stay.link;
        let is_to_blame = link == Link::Up || retry_after.is_some();
        self.stay = (!is_to_blame).then_some(Stay { link: Link::MayBeDown, ..stay });
        link != Link::MayBeDown
    }

    /// The edge to which a sync that was cut off is to come back, if there is one.
    pub(super) fn staying_at(&self) -> Option<String> {
        self.stay.as_ref().map(|it| it.url.clone())
    }

    /// Another edge has answered, so that one is tried once more.
    pub(super) fn note_link_is_up(&mut self) {
        if let Some(stay) = self.stay.take() {
            self.current = self.place_of(&stay.url).unwrap_or(self.current);
            self.stay = Some(Stay { link: Link::Up, ..stay });
        }
    }

    /// An attempt has come to its end, or was refused.
    pub(super) fn end_stay(&mut self) {
        self.stay = None;
    }

    /// The edge at `url` was left after only a short wait.
    pub(super) fn grant_second_chance(&mut self, url: &str) {
        self.second_chance = Some(url.into());
    }

    pub(super) fn has_another_ready(&self, now: Duration, url: &str) -> bool {
        self.edges.iter().any(|edge| edge.url != url && edge.ready_at <= now)
    }

    /// The edges that are not known to have retired.
    pub(super) fn urls(&self) -> impl Iterator<Item = &str> {
        self.edges.iter().filter(|edge| !edge.is_last_resort).map(|edge| &*edge.url)
    }

    fn place_of(&self, url: &str) -> Option<usize> {
        self.edges.iter().position(|edge| edge.url == url)
    }

    /// The edge to try, and how long to wait first.
    pub(super) fn current(&self, now: Duration) -> Result<(String, Duration), WrongUrl> {
        let edge = self.edges.get(self.current).ok_or(WrongUrl::Missing)?;
        Ok((edge.url.clone(), edge.ready_at.saturating_sub(now)))
    }

    /// Notes whether the edge at `url` has just turned down only the uploads.
    pub(super) fn note_delay(&mut self, url: &str, is_delay: bool) {
        self.edges
            .iter_mut()
            .filter(|it| it.url == url)
            .for_each(|it| it.serves_downloads = is_delay);
    }

    /// An edge that is being left alone only because it has delayed the uploads.
    pub(super) fn delaying(&mut self, now: Duration) -> Option<String> {
        let is_delaying = |edge: &&Edge| edge.serves_downloads && edge.ready_at > now;
        self.edges.iter().filter(is_delaying).choose(&mut self.rng).map(|edge| edge.url.clone())
    }

    /// Leaves the edge at `url` for another that is ready, or else the one that is ready first.
    pub(super) fn leave(
        &mut self,
        now: Duration,
        url: &str,
        reached: Reached,
        retry_after: Option<Duration>,
    ) {
        for edge in self.edges.iter_mut().filter(|edge| edge.url == url) {
            edge.ready_at = now + retry_after.unwrap_or_default().min(RETRY_AFTER_MAX);
            edge.has_failed = reached == Reached::Nothing && retry_after.is_none();
        }
        self.move_on(now, url, reached, &[]);
    }

    /// Moves on if the edge to try is one of `shunned`. False if every edge is.
    pub(super) fn shun(&mut self, now: Duration, shunned: &[String]) -> bool {
        let current = self.edges.get(self.current).map(|it| it.url.clone());
        current.is_none_or(|url| {
            !shunned.contains(&url) || self.move_on(now, &url, Reached::Nothing, shunned)
        })
    }

    fn move_on(&mut self, now: Duration, from: &str, reached: Reached, shunned: &[String]) -> bool {
        let is_lost = self.edges.iter().all(|edge| edge.has_failed || edge.is_last_resort);
        let edges = self.edges.iter().enumerate().filter(|(_, edge)| !shunned.contains(&edge.url));
        // An edge that refuses is there, so its word is not put off for an address that may be dead.
        let edges = edges.filter(|(_, edge)| !edge.is_last_resort || is_lost && shunned.is_empty());
        let ready = edges.clone().filter(|(_, edge)| edge.ready_at <= now);
        let ready = ready.map(|(_, edge)| edge.url.clone());
        let next = self.failover.next(from.into(), reached, ready, &mut self.rng);
        let soonest = || edges.min_by_key(|(_, edge)| edge.ready_at).map(|(index, _)| index);
        let next = next.and_then(|url| self.place_of(&url)).or_else(soonest);
        next.inspect(|&index| self.current = index).is_some()
    }
}

/// `url` without a final slash, if it is one that a token may be sent to.
pub(super) fn checked_url(url: &str, platform: Platform) -> Result<&str, WrongUrl> {
    let uri: Uri = url.parse().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    match uri.scheme_str() {
        Some("https") => Ok(url.trim_end_matches('/')),
        Some("http") if is_local && platform == Platform::Browser => Ok(url.trim_end_matches('/')),
        _ => Err(WrongUrl::Unfit(url.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1);

    #[test]
    fn a_token_goes_without_tls_only_from_a_page_to_its_own_machine() {
        for url in ["http://localhost:7400", "http://127.0.0.1:7400", "http://[::1]:7400"] {
            assert_eq!(checked_url(url, Platform::Browser), Ok(url));
            assert!(checked_url(url, Platform::Native).is_err());
        }
        for url in ["http://localhost.example", "http://127.0.0.1@a.example", "http://10.0.0.1"] {
            assert!(checked_url(url, Platform::Browser).is_err(), "{url}");
        }
    }

    #[test]
    fn after_a_drop_an_edge_is_left_only_if_it_fails_when_another_has_answered() {
        let [a, b] = ["https://a", "https://b"];
        let mut edges = Edges::new(vec![a.into(), b.into()], Platform::Native, 1).unwrap();
        let next = |edges: &Edges| (edges.current(NOW).unwrap().0, edges.staying_at());
        edges.note_drop(NOW, a);
        assert_eq!(next(&edges), (a.into(), Some(a.into())));
        [a, b, a].into_iter().for_each(|url| _ = edges.note_failure(NOW, url, None));
        assert_eq!(next(&edges), (b.into(), Some(a.into())));
        edges.note_link_is_up();
        assert_eq!(next(&edges), (a.into(), Some(a.into())));
        edges.note_failure(NOW, a, None);
        assert_eq!(next(&edges), (b.into(), None));

        (0..DROPS_MAX).for_each(|_| edges.note_drop(NOW, b));
        assert_eq!(next(&edges), (a.into(), None));
    }

    #[test]
    fn a_retired_address_is_tried_only_after_all_others_and_begins_no_sync() {
        let [old, a, b] = ["https://old", "https://a", "https://b"];
        let mut edges =
            Edges::new([old, a, b].map(Into::into).into(), Platform::Native, 1).unwrap();
        edges.learn(Neighbourhood { retired: vec![old.into()], ..Neighbourhood::default() });
        for url in [a, b] {
            assert_eq!(edges.current(NOW).unwrap().0, url);
            edges.note_failure(NOW, url, None);
        }
        assert_eq!(edges.current(NOW).unwrap().0, old);
        edges.begin_sync();
        assert_eq!(edges.current(NOW).unwrap().0, a);
    }

    #[test]
    fn an_edge_that_asks_for_time_is_left_alone_for_that_long() {
        let mut edges =
            Edges::new(vec!["https://a".into(), "https://b/".into()], Platform::Native, 1).unwrap();
        edges.leave(NOW, "https://a", Reached::Nothing, Some(Duration::from_secs(100)));
        edges.leave(NOW, "https://b", Reached::Nothing, None);
        assert_eq!(edges.current(NOW).unwrap(), ("https://b".into(), Duration::ZERO));

        edges.leave(NOW, "https://b", Reached::Nothing, Some(Duration::from_secs(200)));
        let (url, wait) = edges.current(NOW).unwrap();
        assert!(url == "https://a" && wait > Duration::from_secs(50));
    }
}
