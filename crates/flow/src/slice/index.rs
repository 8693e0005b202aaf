//! Finds the rows that meet one condition on claims, without keeping the rows.
//!
//! Of a row it keeps an item that stands for it, and the number of its *profile*: the few values
//! that are needed once it is found. Rows with equal profiles share one.
//!
//! Cost: a change costs a term for each branch. A search costs the terms of the claims, and the rows under them.

use std::{cell::RefCell, hash::Hash, sync::Arc};

use foldhash::{HashMap, HashSet};

use super::{
    branch::{Branch, ListTest},
    chains::{Chain, Chains},
    interner::Interner,
    lists::Lists,
    postings::Postings,
};
use crate::{Claims, Expr, Key, Plan, Value, graph::Sign};

pub(super) struct ClaimIndex<T> {
    branches: Vec<BranchIndex<T>>,
    /// What makes a profile of a row. The `rest` of each branch is over profiles.
    profile: Vec<Expr>,
    profiles: Interner<Key>,
    pub touched: Touched,
}

/// The terms under which something has changed, if anyone needs to know.
pub(super) type Touched = Option<HashSet<Key>>;

struct BranchIndex<T> {
    branch: Branch,
    postings: Postings<Posting<T>>,
    /// Empty, unless the branch looks for a claim in a list of the row's.
    lists: Lists,
}

/// Ordered by profile, so that each is tested once under a term.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Posting<T> {
    profile: u32,
    item: T,
}

/// The rows of one subquery for one reader, each with the chains of memberships that give it.
pub(super) type Answer = HashMap<Key, Chains>;

/// Who asks, with the answer of each subquery that has been worked out for them.
pub(super) struct Reader<'a> {
    pub claims: &'a Claims,
    pub answers: Vec<(&'a Arc<Plan>, Answer)>,
    /// The terms that have been looked under, if anyone needs to know.
    pub searched: Option<&'a RefCell<HashSet<Key>>>,
}

/// A row that meets the condition.
pub(super) struct Found<'a, T> {
    pub item: &'a T,
    /// Starts with the values that the index was asked to keep.
    pub profile: &'a [Value],
    /// The memberships that admit it in this way.
    pub chain: Chain,
}

impl<T: Ord + Hash + Clone> ClaimIndex<T> {
    /// An empty index for `condition`, which has been [checked](super::check).
    pub fn new(condition: &Expr, kept: Vec<Expr>) -> Self {
        let mut branches = Branch::all_of(condition).expect("the view was checked");
        let mut profile = kept;
        for test in branches.iter_mut().flat_map(|branch| &mut branch.rest) {
            *test = test.replace(&mut |part| {
                part.as_column()?;
                if !profile.contains(part) {
                    profile.push(part.clone());
                }
                profile.iter().position(|held| held == part).map(Expr::Column)
            });
        }
        let index = |branch: Branch| {
            let postings = Postings::new(matches!(branch.list, Some(ListTest::OfRow { .. })));
            BranchIndex { branch, postings, lists: Lists::default() }
        };
        let branches = branches.into_iter().map(index).collect();
        Self { branches, profile, profiles: Interner::default(), touched: None }
    }

    /// Files `item` under the term of `row` in each branch, or takes it out.
    pub fn apply(&mut self, row: &[Value], item: T, sign: Sign) {
        let profile = self.profiles.apply(Expr::eval_key(&self.profile, row), sign);
        let posting = Posting { profile, item };
        for BranchIndex { branch, postings, lists } in &mut self.branches {
            if !branch.on_row.iter().all(|test| test.holds(row)) {
                continue;
            }
            let start = Key::new(branch.equalities.iter().map(|it| it.of_row.eval(row)));
            let term = match &branch.list {
                None => term(&start, &[]),
                Some(ListTest::OfRow { list, .. }) => {
                    Some(lists.apply(list, start, row, sign, &mut self.touched))
                }
                Some(ListTest::OfClaims { of_row, .. }) => term(&start, &[of_row.eval(row)]),
                Some(ListTest::Subquery { of_row, .. }) => {
                    term(&start, &Expr::eval_key(of_row, row))
                }
            };
            if let Some(term) = term {
                self.touched.iter_mut().for_each(|all| _ = all.insert(term.clone()));
                postings.apply(term, posting.clone(), sign);
            }
        }
    }

    /// Shows `visit` each row that `reader` may see, once for each way in which it may.
    pub fn search(&self, reader: &Reader, mut visit: impl FnMut(Found<T>)) {
        let value = |of_claims: &Expr| of_claims.with_claims(reader.claims).eval(&[]);
        let always = Chains::unconditional();
        for BranchIndex { branch, postings, lists } in &self.branches {
            let Some(open) = passes(&reader.tests(&branch.on_claims), &[], &always) else {
                continue;
            };
            let rest = reader.tests(&branch.rest);
            let start = Key::new(branch.equalities.iter().map(|it| value(&it.of_claims)));
            let mut terms = Vec::new();
            let mut look_under = |term: Option<Key>, chains| terms.extend(term.zip(Some(chains)));
            match &branch.list {
                None => look_under(term(&start, &[]), &always),
                Some(ListTest::OfRow { of_claims, .. }) => {
                    let Some(element) = term(&start, &[value(of_claims)]) else { continue };
                    reader.note(&element);
                    lists.each(&element, |list| look_under(Some(list), &always));
                }
                Some(ListTest::OfClaims { list, .. }) => {
                    let list = list.with_claims(reader.claims);
                    for end in list.elements(&list.sources(&[])).chunks(1) {
                        look_under(term(&start, end), &always);
                    }
                }
                Some(ListTest::Subquery { query, .. }) => {
                    for (key, chains) in reader.answer(query) {
                        look_under(term(&start, key), chains);
                    }
                }
            }

            postings.read_ahead(terms.iter().map(|(term, _)| term));
            let (mut tested, mut profile, mut outcome) = (None, &[][..], None);
            for (term, of_term) in &terms {
                reader.note(term);
                postings.each(term, |Posting { profile: number, item }| {
                    if tested.replace(*number) != Some(*number) {
                        profile = self.profiles.get(*number);
                        outcome = passes(&rest, profile, &open);
                    }
                    if let Some(chains) = &outcome {
                        chains.each_with(of_term, |chain| visit(Found { item, profile, chain }));
                    }
                });
            }
        }
    }
}

/// None if it has a null in it, which equals nothing.
#[inline]
pub(super) fn term(start: &[Value], end: &[Value]) -> Option<Key> {
    let value = |at: usize| start.get(at).unwrap_or_else(|| &end[at - start.len()]).clone();
    let term = Key::new((0..start.len() + end.len()).map(value));
    (!term.contains(&Value::Null)).then_some(term)
}

/// A test, made ready for one reader.
enum Test<'a> {
    Holds(Expr),
    In(Vec<Expr>, &'a Answer),
}

impl Reader<'_> {
    fn note(&self, term: &Key) {
        self.searched.inspect(|all| _ = all.borrow_mut().insert(term.clone()));
    }

    fn answer(&self, query: &Arc<Plan>) -> &Answer {
        let found = self.answers.iter().find(|(asked, _)| *asked == query);
        &found.expect("a subquery is answered before those that use it").1
    }

    fn tests<'a>(&'a self, tests: &'a [Expr]) -> Vec<Test<'a>> {
        let ready = |test: &'a Expr| match test {
            Expr::InQuery(key, query) => {
                let key = key.iter().map(|part| part.with_claims(self.claims)).collect();
                Test::In(key, self.answer(query))
            }
            _ => Test::Holds(test.with_claims(self.claims)),
        };
        tests.iter().map(ready).collect()
    }
}

/// If `row` passes all of `tests`: the memberships that it used, on top of `start`.
#[inline]
fn passes(tests: &[Test], row: &[Value], start: &Chains) -> Option<Chains> {
    tests.iter().try_fold(start.clone(), |chains, test| match test {
        Test::Holds(condition) => condition.holds(row).then_some(chains),
        Test::In(key, answer) => Some(chains.and(answer.get(&Expr::eval_key(key, row))?)),
    })
}
