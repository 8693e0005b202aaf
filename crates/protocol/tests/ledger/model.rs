//! What can happen to three keepers, and what must stay true.
//!
//! A question and its answer are one step, which may come at any time, any number of times, or
//! never: that is loss and repetition. One answer at a time may also be held up for any length.

use stateright::{Model, Property};

use crate::keeper::{Batch, Cover, FoldedAnswer, Keeper, Marks, Rule, Stage, covers, join, worth};

/// Some keeper always is whole, so this is also "nothing is lost".
pub const WHOLE: &str = "a keeper that is whole has counted all that was ever folded";
/// With pacts, a keeper may be left behind, so this takes the place of [`WHOLE`].
pub const JOINED: &str = "a bound keeper, and any two whole ones, have counted all that was folded";
pub const MERGES: &str = "of any two folded states, some keeper has counted both";
pub const EXACT: &str = "folded totals are exactly the updates within the folded marks";

#[derive(Debug)]
pub struct Ledger {
    /// By where they start.
    pub batches: &'static [Batch],
    /// Kills, power losses, wipes and old disks, in all.
    pub faults: u8,
    pub delays: bool,
    /// A keeper may answer unasked, for a batch that has yet to reach its mate.
    pub receipts: bool,
    /// Any two keepers may make a pact at any time. One disk at a time may then be bad.
    pub pacts: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    keepers: [Keeper; 3],
    /// The keeper lost data, and has not been free of doubt since. It does not know this.
    is_damaged: [bool; 3],
    /// For each keeper's mates: it has started again, unnoticed, and something rests on its old run.
    is_stale: [[bool; 2]; 3],
    delayed: Option<Answer>,
    /// The most that any keeper has folded. Writers and carriers have let go of that.
    released: Marks,
    faults: u8,
}

/// A keeper, and which of its mates.
type Link = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// The mate has counted the batch with this bit.
    Have(Link, u8),
    Folded(Link, FoldedAnswer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A keeper gets a batch, from anyone.
    Take(usize, u8),
    Ask {
        answer: Answer,
        is_delayed: bool,
    },
    /// The delayed answer arrives. It may do so again.
    Arrive,
    /// The keeper pledges itself, or begins to end its pact, whatever the reason.
    Pact(Link, Stage),
    /// The keeper's parting arrives, and perhaps the answer.
    Part(Link, bool),
    Restart {
        keeper: usize,
        vouched: bool,
    },
    /// The keeper's disk is wiped, or replaced by one that had folded only this much.
    LoseDisk(usize, Marks),
}

fn seat((keeper, mate): Link) -> usize {
    (keeper + 1 + mate) % 3
}

fn reverse(link: Link) -> Link {
    (seat(link), 1 - link.1)
}

impl Answer {
    fn link(self) -> Link {
        let (Self::Have(link, _) | Self::Folded(link, _)) = self;
        link
    }
}

impl Ledger {
    pub fn new(batches: &'static [Batch], faults: u8) -> Self {
        Self { batches, faults, delays: false, receipts: false, pacts: false, without: None }
    }

    pub fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn batches(&self) -> impl Iterator<Item = (u8, Batch)> + use<> {
        self.batches.iter().enumerate().map(|(at, &batch)| (1 << at, batch))
    }

    /// What the mate would answer to the questions that the keeper may ask now, and its receipts.
    fn answers(&self, state: &State, link: Link) -> Vec<Answer> {
        let (asker, mate) = (&state.keepers[link.0], &state.keepers[seat(link)]);
        let applied = mate.applied(self);
        let named = asker.pending | if self.receipts { mate.pending } else { 0 };
        let counted = self.batches().filter(|(bit, _)| named & bit != 0);
        let counted = counted.filter(|(_, batch)| covers(applied, batch.marks()));
        let counted = counted.filter(|_| mate.gives_evidence_to(reverse(link).1, self));
        let mut answers = Vec::from_iter(counted.map(|(bit, _)| Answer::Have(link, bit)));
        if self.pacts || asker.mates[link.1].cover != Cover::Covered {
            let folded =
                |at_least| Answer::Folded(link, mate.answer(reverse(link).1, at_least, self));
            answers.extend([[0, 0], asker.folded].map(folded));
        }
        answers.dedup();
        answers
    }

    fn faults(&self, state: &State, keeper: usize, steps: &mut Vec<Step>) {
        steps.extend([true, false].map(|vouched| Step::Restart { keeper, vouched }));
        let whole = (0..3).filter(|&other| other != keeper && !state.is_damaged[other]).count();
        if whole > usize::from(self.pacts) {
            let [first, second] = state.released;
            let disks = (0..=first).flat_map(|first| (0..=second).map(move |it| [first, it]));
            let disks = disks.filter(|&folded| covers(state.released, folded));
            steps.extend(disks.map(|folded| Step::LoseDisk(keeper, folded)));
        }
    }

    fn pact_steps(&self, state: &State, seat: usize, steps: &mut Vec<Step>) {
        let keeper = &state.keepers[seat];
        match keeper.pact {
            None if keeper.is_in_doubt() && self.has(Rule::PledgeOnlyWhole) => {}
            None => steps.extend([0, 1].map(|mate| Step::Pact((seat, mate), Stage::Pledged))),
            Some((mate, Stage::Ending)) => {
                steps.extend([true, false].map(|it| Step::Part((seat, mate), it)))
            }
            Some((mate, _)) => steps.push(Step::Pact((seat, mate), Stage::Ending)),
        }
    }

    /// `Book::restart_talks`. The new ticket also voids a pledge that is on its way.
    fn set_pact(&self, state: &mut State, keeper: usize, pact: Option<(usize, Stage)>) {
        state.keepers[keeper].set_pact(pact);
        if self.has(Rule::VoidPledges) {
            state.delayed.take_if(
                |it| matches!(it, Answer::Folded(on, it) if on.0 == keeper && it.pledge.is_some()),
            );
        }
    }

    /// `PactMessage::Parting` and `PactMessage::Parted`.
    fn part(&self, state: &mut State, link: Link, is_answered: bool) {
        let (mate, back) = reverse(link);
        if self.has(Rule::AwaitParting) {
            let end = |(to, stage)| (to, if to == back { Stage::Ending } else { stage });
            self.set_pact(state, mate, state.keepers[mate].pact.map(end));
        }
        if is_answered {
            self.set_pact(state, link.0, None);
        }
    }

    /// `Links::hear` and `Ledgers::on_new_session`.
    fn hear(&self, state: &mut State, link @ (keeper, mate): Link) {
        if !std::mem::take(&mut state.is_stale[keeper][mate]) {
            return;
        }
        if self.has(Rule::ForgetOldSession) {
            state.keepers[keeper].mates[mate].counted = 0;
        }
        self.set_pact(state, keeper, state.keepers[keeper].pact);
        if self.has(Rule::EchoSession) {
            state.delayed.take_if(|it| matches!(it, Answer::Have(on, _) if *on == link));
        }
    }

    fn ask(&self, state: &mut State, answer: Answer, is_delayed: bool) {
        let link = answer.link();
        self.hear(state, reverse(link));
        if let Answer::Folded(..) = answer {
            // One such question is open at a time, and only its nonce is honoured.
            state.delayed.take_if(|it| matches!(it, Answer::Folded(on, _) if on.0 == link.0));
        }
        // An offer counts only once its sender knows the mate's run.
        if !is_delayed || matches!(answer, Answer::Have(..)) {
            self.hear(state, link);
        }
        if is_delayed { state.delayed = Some(answer) } else { self.receive(state, answer) }
    }

    fn receive(&self, state: &mut State, answer: Answer) {
        let (keeper, mate) = answer.link();
        let keeper = &mut state.keepers[keeper];
        match answer {
            Answer::Have(_, bit) => keeper.mates[mate].counted |= bit & keeper.pending,
            Answer::Folded(_, answer) => keeper.adopt(mate, answer, self),
        }
    }

    fn restart(&self, state: &mut State, keeper: usize, vouched: bool) {
        state.faults += 1;
        state.keepers[keeper].start_again(vouched);
        state.delayed.take_if(|answer| answer.link().0 == keeper);
        for (other, mate) in [0, 1].map(|mate| reverse((keeper, mate))) {
            state.is_stale[other][mate] = true;
        }
    }

    fn settle(&self, state: &mut State) {
        for (seat, keeper) in state.keepers.iter_mut().enumerate() {
            keeper.settle(self);
            state.is_damaged[seat] &= keeper.is_in_doubt();
            state.released = join(state.released, keeper.folded);
            for (mate, is_stale) in state.is_stale[seat].iter_mut().enumerate() {
                let is_on_its_way = state.delayed.is_some_and(|it| it.link() == (seat, mate));
                *is_stale &= keeper.mates[mate].counted != 0
                    || is_on_its_way
                    || keeper.mates[mate].pledge.is_some();
            }
        }
    }
}

impl Model for Ledger {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (seat, keeper) in state.keepers.iter().enumerate() {
            let is_new = |&(bit, batch): &(u8, Batch)| {
                keeper.pending & bit == 0 && !covers(keeper.folded, batch.marks())
            };
            steps.extend(self.batches().filter(is_new).map(|(bit, _)| Step::Take(seat, bit)));
            for answer in [0, 1].into_iter().flat_map(|mate| self.answers(state, (seat, mate))) {
                steps.push(Step::Ask { answer, is_delayed: false });
                steps.extend(self.delays.then_some(Step::Ask { answer, is_delayed: true }));
            }
            if self.pacts {
                self.pact_steps(state, seat, steps);
            }
            // The keepers are alike, so the first fault need only strike the first.
            if state.faults < self.faults && (state.faults > 0 || seat == 0) {
                self.faults(state, seat, steps);
            }
        }
        steps.extend(state.delayed.map(|_| Step::Arrive));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Take(keeper, bit) => next.keepers[keeper].pending |= bit,
            Step::Ask { answer, is_delayed } => self.ask(&mut next, answer, is_delayed),
            Step::Arrive => {
                self.receive(&mut next, state.delayed?);
                next.delayed.take_if(|answer| matches!(answer, Answer::Folded(..)));
            }
            Step::Pact((keeper, mate), stage) => {
                self.set_pact(&mut next, keeper, Some((mate, stage)))
            }
            Step::Part(link, is_answered) => self.part(&mut next, link, is_answered),
            Step::Restart { keeper, vouched } => self.restart(&mut next, keeper, vouched),
            Step::LoseDisk(keeper, folded) => {
                next.keepers[keeper] = Keeper { folded, total: worth(folded), ..Keeper::default() };
                next.is_damaged[keeper] = true;
                self.restart(&mut next, keeper, false);
            }
        }
        self.settle(&mut next);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |ledger: &Self, state: &State| {
                let has_all =
                    |seat: usize| covers(state.keepers[seat].applied(ledger), state.released);
                ledger.pacts || (0..3).all(|seat| state.is_damaged[seat] || has_all(seat))
            }),
            Property::always(JOINED, |ledger, state: &State| {
                let applied = state.keepers.map(|keeper| keeper.applied(ledger));
                (0..3).all(|seat| {
                    let next = (seat + 1) % 3;
                    let is_bound = matches!(state.keepers[seat].pact, Some((_, Stage::Bound)));
                    let is_excused = state.is_damaged[seat] || state.is_damaged[next];
                    (!is_bound || covers(applied[seat], state.released))
                        && (is_excused
                            || covers(join(applied[seat], applied[next]), state.released))
                })
            }),
            Property::always(MERGES, |ledger, state: &State| {
                (0..3).all(|seat| {
                    let both =
                        join(state.keepers[seat].folded, state.keepers[(seat + 1) % 3].folded);
                    state.keepers.iter().any(|keeper| covers(keeper.applied(ledger), both))
                })
            }),
            Property::always(EXACT, |_, state: &State| {
                state.keepers.iter().all(|keeper| keeper.total == worth(keeper.folded))
            }),
            Property::sometimes(
                "all is folded after every fault",
                |ledger: &Self, state: &State| {
                    let is_done = |keeper: &Keeper| {
                        ledger.batches.iter().all(|batch| covers(keeper.folded, batch.marks()))
                    };
                    state.faults == ledger.faults && state.keepers.iter().all(is_done)
                },
            ),
        ]
    }
}
