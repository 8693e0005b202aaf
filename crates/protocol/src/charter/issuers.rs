//! The outside services whose tokens the cluster takes. The core only passes them on.

use std::collections::BTreeMap;

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

/// Stands between an issuer and its subject. No issuer's name has it, so two issuers share no subject.
const SEPARATOR: char = '#';

/// Each issuer, by the `iss` of its tokens. A removed one stays listed, so that it cannot come back.
///
/// An issuer that had one role, and now has others, has a second entry with that role and when it ended. Its
/// name ends in the separator, so no release takes it for an issuer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Issuers(BTreeMap<String, Entry>);

/// The greater wins: the later change, and of two at once, a removal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    revision: u64,
    is_removed: bool,
    issuer: Issuer,
}

/// What one issuer is trusted with.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    /// Where it publishes its keys.
    pub jwks_uri: String,
    /// What the `aud` of its tokens must name.
    pub audience: String,
    /// The only roles that its tokens may have.
    pub roles: Vec<String>,
    /// Its JWK set when it was added, for an edge that has not fetched one since.
    pub first_keys: String,
    /// When that was, in milliseconds since 1970. It tells an issuer that was added again from before.
    pub added_ms: u64,
}

impl Issuers {
    /// The cluster's name for the subject `sub` of the issuer `iss`.
    pub fn subject(iss: &str, sub: &str) -> String {
        format!("{iss}{SEPARATOR}{sub}")
    }

    /// Whether `iss` can name an issuer.
    pub fn is_name(iss: &str) -> bool {
        !iss.is_empty() && !iss.contains(SEPARATOR)
    }

    /// Whether none was ever added.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `iss` is trusted, or once was.
    pub fn was_added(&self, iss: &str) -> bool {
        self.0.contains_key(iss)
    }

    /// The issuer of this name, if it is trusted.
    pub fn get(&self, iss: &str) -> Option<&Issuer> {
        let entry = self.0.get(iss).filter(|entry| !entry.is_removed && Self::is_name(iss))?;
        Some(&entry.issuer)
    }

    /// The trusted issuer whose tokens name `subject`, if it is an outside one's.
    pub(crate) fn of_subject(&self, subject: &str) -> Option<&Issuer> {
        self.get(subject.split_once(SEPARATOR)?.0)
    }

    /// Those that are trusted.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Issuer)> {
        self.0.keys().filter_map(|iss| Some((iss.as_str(), self.get(iss)?)))
    }

    /// The role that tokens of `iss` had when they last needed to name none, before its present roles.
    /// A token that says that it was issued after that never had it.
    pub fn former_default_role(&self, iss: &str, issued_s: Option<u64>) -> Option<&str> {
        let Issuer { roles, added_ms: ended_ms, .. } = &self.0.get(&Self::subject(iss, ""))?.issuer;
        issued_s.is_none_or(|it| it <= ended_ms / 1000).then_some(roles.first()?)
    }

    /// Whether the issuer of `subject` has lost a role that its tokens once had without naming it.
    pub fn has_dropped_default_role(&self, subject: &str) -> bool {
        let iss = subject.split_once(SEPARATOR).map_or("", |(iss, _)| iss);
        let former = self.former_default_role(iss, None).zip(self.get(iss));
        former.is_some_and(|(former, issuer)| !issuer.roles.iter().any(|role| role == former))
    }

    /// Trusts `iss` as `issuer` says, or with `None`, no longer, under a revision of at least `least`.
    pub(super) fn set(&mut self, least: u64, iss: &str, issuer: Option<Issuer>, now_ms: u64) {
        let roles = self.get(iss).map(|it| it.roles.clone()).unwrap_or_default();
        if roles.len() == 1 && issuer.as_ref().is_none_or(|it| it.roles != roles) {
            let former = Issuer { roles, added_ms: now_ms, ..Issuer::default() };
            self.put(least, Self::subject(iss, ""), Some(former));
        }
        self.put(least, iss.to_owned(), issuer);
    }

    fn put(&mut self, least: u64, name: String, issuer: Option<Issuer>) {
        let entry = self.0.entry(name).or_default();
        let (revision, is_removed) =
            (entry.revision.saturating_add(1).max(least), issuer.is_none());
        *entry = Entry { revision, is_removed, issuer: issuer.unwrap_or_default() };
    }
}

impl Lattice for Issuers {
    fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (iss, theirs) in &other.0 {
            if self.0.get(iss).is_none_or(|own| own < theirs) {
                self.0.insert(iss.clone(), theirs.clone());
                has_changed = true;
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::laws;

    use super::*;

    fn with(before: &Issuers, audience: Option<&str>) -> Issuers {
        let mut issuers = before.clone();
        issuers.set(
            0,
            "login",
            audience.map(|it| Issuer { audience: it.into(), ..Issuer::default() }),
            0,
        );
        issuers
    }

    #[test]
    fn a_removal_beats_old_copies_and_a_change_beside_it_but_not_a_later_one() {
        let added = with(&Issuers::default(), Some("game"));
        let (changed, removed) = (with(&added, Some("other")), with(&added, None));
        let again = with(&removed, Some("again"));
        assert_eq!(Issuers::join_all([&added, &changed, &removed]).iter().count(), 0);
        let all = [added, changed, removed, again];
        assert_eq!(Issuers::join_all(&all).get("login").unwrap().audience, "again");
        laws::check(&all).unwrap();
    }

    #[test]
    fn a_replaced_role_is_dropped_until_it_is_given_back() {
        let mut issuers = Issuers::default();
        let dropped = ["phone", "phone", "player", "player phone"].map(|roles| {
            let roles = roles.split(' ').map(Into::into).collect();
            issuers.set(0, "login", Some(Issuer { roles, ..Issuer::default() }), 0);
            issuers.has_dropped_default_role("login#ann")
        });
        assert_eq!(dropped, [false, false, true, false]);
    }

    #[test]
    fn a_former_role_is_not_for_tokens_from_after_a_second_role_or_a_removal() {
        let of = |roles: &str| {
            Some(Issuer { roles: roles.split(' ').map(Into::into).collect(), ..Issuer::default() })
        };
        for change in [of("phone staff"), None] {
            let mut issuers = Issuers::default();
            issuers.set(0, "login", of("staff"), 1_000);
            issuers.set(0, "login", change, 5_500);
            issuers.set(0, "login", of("phone staff tester"), 9_000);
            let roles = [None, Some(5), Some(6)].map(|it| issuers.former_default_role("login", it));
            assert_eq!(roles, [Some("staff"), Some("staff"), None]);
        }
    }
}
