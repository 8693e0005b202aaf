//! Every history of a pair that folds without the third keeper, and of two edges outside the ledger.
//!
//! The pact itself is taken as given, since [`crate::model`] checks it. This checks the rules of
//! `recovery/third_copy.rs`: that the pair may lose both disks at any moment.

use stateright::{Checker, Model, Property};

const REBUILT: &str = "the other disks can rebuild all that any published total counts";
const BATCHES: [Batches; 2] = [1, 2];

/// A bit for each batch.
type Batches = u8;

/// The rules that a test may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    TotalsAwaitCopy,
    CarriersAwaitCopy,
    CarriersHearBoth,
    CopyOnlyCovering,
    FoldEarlierBatchesFirst,
    NoEvidenceWhileBehind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Partner {
    counted: Batches,
    folded: Batches,
    /// Known to be on three disks, as batches.
    durable: Batches,
    /// What an outsider has confirmed of its folded state.
    copied: Batches,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Outsider {
    carried: Batches,
    /// Of those, what each partner has said that it may drop.
    released_by: [Batches; 2],
    copy: Batches,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    pair: [Partner; 2],
    outsiders: [Outsider; 2],
    folded_by_third: Batches,
    /// What both had counted when they made the pact.
    before_pact: Option<Batches>,
    published: Batches,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Bind,
    ThirdFolds(Batches),
    Take(usize, Batches),
    Fold(usize, Batches),
    Publish(usize),
    StandIn { keeper: usize, outsider: usize, batch: Batches },
    Release { keeper: usize, outsider: usize, batch: Batches },
    Copy { keeper: usize, outsider: usize },
}

struct Pair {
    without: Option<Rule>,
}

fn covers(some: Batches, others: Batches) -> bool {
    some & others == others
}

impl Model for Pair {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Bind);
        steps.extend(BATCHES.map(Step::ThirdFolds));
        for keeper in 0..2 {
            steps.push(Step::Publish(keeper));
            steps.extend(BATCHES.map(|batch| Step::Take(keeper, batch)));
            steps.extend(BATCHES.map(|batch| Step::Fold(keeper, batch)));
            for outsider in 0..2 {
                steps.push(Step::Copy { keeper, outsider });
                steps.extend(BATCHES.map(|batch| Step::StandIn { keeper, outsider, batch }));
                steps.extend(BATCHES.map(|batch| Step::Release { keeper, outsider, batch }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let has = |rule| self.without != Some(rule);
        let (mut next, agreed) = (*state, state.pair[0].counted & state.pair[1].counted);
        match step {
            Step::Bind => next.before_pact = state.before_pact.or(Some(agreed)),
            Step::ThirdFolds(batch) => {
                if state.before_pact.is_none() || !has(Rule::NoEvidenceWhileBehind) {
                    next.folded_by_third |= batch & agreed;
                }
            }
            Step::Take(keeper, batch) => next.pair[keeper].counted |= batch,
            Step::Fold(keeper, batch) => {
                let earlier = state.before_pact?;
                next.pair[keeper].folded |= batch & agreed;
                if has(Rule::FoldEarlierBatchesFirst) {
                    next.pair[keeper].folded |= earlier;
                }
            }
            Step::Publish(keeper) => {
                let Partner { counted, folded, durable, copied } = state.pair[keeper];
                let kept = if has(Rule::TotalsAwaitCopy) { copied } else { folded };
                if covers(durable | kept, counted) {
                    next.published |= counted;
                }
            }
            Step::StandIn { keeper, outsider, batch } => {
                let keeper = &mut next.pair[keeper];
                let held = batch & keeper.counted & !keeper.folded;
                next.outsiders[outsider].carried |= held;
                keeper.durable |= held & agreed;
            }
            Step::Release { keeper, outsider, batch } => {
                let Partner { folded, copied, .. } = state.pair[keeper];
                let Outsider { carried, released_by, .. } = &mut next.outsiders[outsider];
                let kept = if has(Rule::CarriersAwaitCopy) { copied & folded } else { folded };
                released_by[keeper] |= batch & *carried & kept;
                let [first, second] = *released_by;
                *carried &=
                    !if has(Rule::CarriersHearBoth) { first & second } else { first | second };
                *released_by = released_by.map(|it| it & *carried);
            }
            Step::Copy { keeper, outsider } => {
                let (keeper, copy) = (&mut next.pair[keeper], &mut next.outsiders[outsider].copy);
                let sent = keeper.folded | keeper.counted & *copy;
                if covers(sent, *copy) {
                    *copy = if has(Rule::CopyOnlyCovering) { sent } else { keeper.folded };
                    keeper.copied = *copy;
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A keeper adopts one copy, which must cover what the third has folded, and counts batches on top.
            Property::always(REBUILT, |_, state: &State| {
                let carried = state.outsiders[0].carried | state.outsiders[1].carried;
                let books = state.outsiders.map(|it| it.copy).into_iter();
                books.chain([state.folded_by_third]).any(|book| {
                    covers(book, state.folded_by_third) && covers(book | carried, state.published)
                })
            }),
            Property::sometimes("all is published, and no batch is left", |_, state: &State| {
                state.published == 3
                    && state.pair.iter().all(|it| it.folded == 3)
                    && state.outsiders.iter().all(|it| it.carried == 0)
            }),
        ]
    }
}

#[test]
fn a_pair_may_lose_both_disks_at_any_moment() {
    let checker = Pair { without: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_the_third_copy_is_needed() {
    for rule in [
        Rule::TotalsAwaitCopy,
        Rule::CarriersAwaitCopy,
        Rule::CarriersHearBoth,
        Rule::CopyOnlyCovering,
        Rule::FoldEarlierBatchesFirst,
        Rule::NoEvidenceWhileBehind,
    ] {
        let checker = Pair { without: Some(rule) }.checker().spawn_bfs().join();
        let steps = checker.discovery(REBUILT).map(|path| path.into_actions());
        assert!(steps.is_some(), "{rule:?} is not needed");
        println!("without {rule:?}: {steps:?}");
    }
}
