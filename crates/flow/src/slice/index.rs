//! Finds the rows that meet one condition on claims, without keeping the rows.
//!
//! Of a row it keeps an item that stands for it, and the number of its *profile*: the few values
//! that are needed once it is found. Rows with equal profiles share one.
//!
//! Cost: a change costs the row's terms. A search costs the terms of the claims, and the rows under them.

use std::{cell::RefCell, hash::Hash, sync::Arc};

use foldhash::{HashMap, HashSet};

use super::{
    branch::{Branch, ListTest},
    chains::{Chain, Chains},
    interner::Interner,
    postings::Postings,
};
use crate::{Claims, Expr, Key, Plan, Value, graph::Sign};

pub(super) struct ClaimIndex<T> {
    branches: Vec<(Branch, Postings<Posting<T>>)>,
    /// What makes a profile of a row. The `rest` of each branch is over profiles.
    profile: Vec<Expr>,
    profiles: Interner<Key>,
    /// The terms under which something has changed, if anyone needs to know.
    pub touched: Option<HashSet<Key>>,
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
        let branches = branches.into_iter().map(|branch| (branch, Postings::default())).collect();
        Self { branches, profile, profiles: Interner::default(), touched: None }
    }

    /// Files `item` under each term of `row`, or takes it out.
    pub fn apply(&mut self, row: &[Value], item: T, sign: Sign) {
        let profile = self.profiles.apply(Expr::eval_key(&self.profile, row), sign);
        let posting = Posting { profile, item };
        for (branch, postings) in &mut self.branches {
            if !branch.on_row.iter().all(|test| test.holds(row)) {
                continue;
            }
            let start = Key::new(branch.equalities.iter().map(|it| it.of_row.eval(row)));
            let mut file = |end: &[Value]| {
                if let Some(term) = term(&start, end) {
                    self.touched.iter_mut().for_each(|all| _ = all.insert(term.clone()));
                    postings.apply(term, posting.clone(), sign);
                }
            };
            match &branch.list {
                None => file(&[]),
                Some(ListTest::OfRow { list, .. }) => list.eval(row).chunks(1).for_each(file),
                Some(ListTest::OfClaims { of_row, .. }) => file(&[of_row.eval(row)]),
                Some(ListTest::Subquery { of_row, .. }) => file(&Expr::eval_key(of_row, row)),
            }
        }
    }

    /// Shows `visit` each row that `reader` may see, once for each way in which it may.
    pub fn search(&self, reader: &Reader, mut visit: impl FnMut(Found<T>)) {
        let value = |of_claims: &Expr| of_claims.with_claims(reader.claims).eval(&[]);
        let always = Chains::unconditional();
        for (branch, postings) in &self.branches {
            let Some(open) = passes(&reader.tests(&branch.on_claims), &[], &always) else {
                continue;
            };
            let rest = reader.tests(&branch.rest);
            let start = Key::new(branch.equalities.iter().map(|it| value(&it.of_claims)));
            let (mut tested, mut outcome) = (None, None);
            let mut look_under = |end: &[Value], of_term: &Chains| {
                let Some(term) = term(&start, end) else { return };
                reader.searched.inspect(|all| _ = all.borrow_mut().insert(term.clone()));
                postings.each(&term, |Posting { profile: number, item }| {
                    let profile = self.profiles.get(*number);
                    if tested.replace(*number) != Some(*number) {
                        outcome = passes(&rest, profile, &open);
                    }
                    if let Some(chains) = &outcome {
                        chains.each_with(of_term, |chain| visit(Found { item, profile, chain }));
                    }
                });
            };
            match &branch.list {
                None => look_under(&[], &always),
                Some(ListTest::OfRow { of_claims, .. }) => look_under(&[value(of_claims)], &always),
                Some(ListTest::OfClaims { list, .. }) => {
                    let values = list.with_claims(reader.claims).eval(&[]);
                    values.chunks(1).for_each(|end| look_under(end, &always));
                }
                Some(ListTest::Subquery { query, .. }) => {
                    reader.answer(query).iter().for_each(|(key, chains)| look_under(key, chains));
                }
            }
        }
    }
}

/// None if it has a null in it, which equals nothing.
#[inline]
fn term(start: &[Value], end: &[Value]) -> Option<Key> {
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
