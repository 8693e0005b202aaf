//! One keeper's rules. Each function names the one in `src/edge/ledger/` that it stands for.

use crate::model::Ledger;

/// For each of two writers, a bit for each of its updates.
pub type Marks = [u8; 2];

/// The updates of `writer` above `after`, up to and including `last`.
#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub writer: usize,
    pub after: u8,
    pub last: u8,
}

/// The rules that a test may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    FoldAtThree,
    ForgetOldSession,
    EchoSession,
    AwaitUnfolded,
    AdoptOnlyCovering,
    AskAgainAfterDoubt,
    PledgeOnlyWhole,
    VouchOnlyBound,
    InheritPact,
    VoidPledges,
    AwaitParting,
    NoEvidenceForThird,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keeper {
    pub folded: Marks,
    /// Of the folded updates, all on one key: see [`worth`].
    pub total: u16,
    /// A bit for each batch that it holds.
    pub pending: u8,
    /// The other two keepers, the next seat first.
    pub mates: [Mate; 2],
    /// With which of its mates.
    pub pact: Option<(usize, Stage)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Pledged,
    Bound,
    Ending,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Mate {
    /// A bit for each held batch that the mate has counted.
    pub counted: u8,
    pub cover: Cover,
    pub is_doubted: bool,
    /// The pledge in the answer that is closing.
    pub pledge: Option<Stage>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Cover {
    #[default]
    Covered,
    Awaited,
    Closing(Marks),
    /// Closing, though not in doubt.
    Pursued(Marks),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FoldedAnswer {
    marks: Marks,
    total: u16,
    applied: Marks,
    is_in_doubt: bool,
    pub pledge: Option<Stage>,
}

/// The total of the updates in `marks`. Each adds a power of four of its own.
pub fn worth(marks: Marks) -> u16 {
    let updates = marks[0] | marks[1] << 3;
    (0..6).filter(|digit| updates >> digit & 1 == 1).map(|digit| 1 << (2 * digit)).sum()
}

pub fn covers(marks: Marks, others: Marks) -> bool {
    join(marks, others) == marks
}

pub fn join(marks: Marks, others: Marks) -> Marks {
    [0, 1].map(|at| marks[at] | others[at])
}

impl Batch {
    pub fn marks(self) -> Marks {
        [0, 1].map(|at| if at == self.writer { (1 << self.last) - (1 << self.after) } else { 0 })
    }
}

impl Keeper {
    pub fn is_in_doubt(&self) -> bool {
        self.mates.iter().any(|mate| matches!(mate.cover, Cover::Awaited | Cover::Closing(_)))
    }

    /// `Book::gives_evidence_to`.
    pub fn gives_evidence_to(&self, mate: usize, ledger: &Ledger) -> bool {
        let is_third = self.pact.is_some_and(|(partner, _)| partner != mate);
        !(self.is_in_doubt() || is_third && ledger.has(Rule::NoEvidenceForThird))
    }

    /// `Book::apply`, for an event that changes the pact.
    pub fn set_pact(&mut self, pact: Option<(usize, Stage)>) {
        self.pact = pact;
        self.void_pledges();
    }

    /// `Book::void_pledges`.
    pub fn void_pledges(&mut self) {
        for mate in self.mates.iter_mut().filter(|mate| mate.pledge.is_some()) {
            let is_awaited = matches!(mate.cover, Cover::Closing(_));
            (mate.cover, mate.pledge) =
                (if is_awaited { Cover::Awaited } else { Cover::Covered }, None);
        }
    }

    /// `State::after`, for `Event::Covered`.
    fn on_covered(&mut self, mate: usize, ledger: &Ledger) {
        self.mates[mate].cover = Cover::Covered;
        let is_pledged = self.pact == Some((mate, Stage::Pledged));
        let vouches = |stage| stage == Stage::Bound || !ledger.has(Rule::VouchOnlyBound);
        match self.mates[mate].pledge.take() {
            Some(stage) if vouches(stage) && (is_pledged || self.pact.is_none()) => {
                self.mates.iter_mut().for_each(|it| (it.cover, it.pledge) = (Cover::Covered, None));
                if is_pledged || ledger.has(Rule::InheritPact) {
                    self.set_pact(Some((mate, Stage::Bound)));
                }
            }
            Some(_) if is_pledged && !self.is_in_doubt() => {
                self.set_pact(Some((mate, Stage::Bound)))
            }
            _ => {}
        }
    }

    /// The batches that it holds, by where they start, with their bits.
    pub fn held(&self, ledger: &Ledger) -> impl Iterator<Item = (u8, Batch)> + use<> {
        let pending = self.pending;
        ledger.batches().filter(move |(bit, _)| pending & bit != 0)
    }

    /// `Book::recount`.
    pub fn applied(&self, ledger: &Ledger) -> Marks {
        self.held(ledger).map(|(_, batch)| batch.marks()).fold(self.folded, join)
    }

    /// `Book::close`, then `Book::fold`: both follow every event.
    pub fn settle(&mut self, ledger: &Ledger) {
        let applied = self.applied(ledger);
        for mate in [0, 1] {
            if let Cover::Closing(marks) | Cover::Pursued(marks) = self.mates[mate].cover
                && covers(applied, marks)
            {
                self.on_covered(mate, ledger);
            }
        }
        if self.is_in_doubt() {
            return;
        }
        // Its part is over, and forgetting it lets equal states meet.
        self.mates.iter_mut().for_each(|mate| mate.is_doubted = false);
        let needed = if ledger.has(Rule::FoldAtThree) { 2 } else { 1 };
        while let Some((bit, batch)) = self.held(ledger).find(|&(bit, batch)| {
            let counted_by = self.mates.iter().filter(|mate| mate.counted & bit != 0).count();
            let has_partners_word =
                matches!(self.pact, Some((it, Stage::Bound)) if self.mates[it].counted & bit != 0);
            covers(self.folded, batch.marks()) || counted_by >= needed || has_partners_word
        }) {
            advance(&mut self.folded, &mut self.total, batch.marks());
            self.pending &= !bit;
            self.mates.iter_mut().for_each(|mate| mate.counted &= !bit);
        }
    }

    /// `Book::answer`.
    pub fn answer(&self, asker: usize, at_least: Marks, ledger: &Ledger) -> FoldedAnswer {
        let (mut marks, mut total) = (self.folded, self.total);
        let applied = self.applied(ledger);
        advance(&mut marks, &mut total, [0, 1].map(|at| applied[at] & at_least[at]));
        let applied = [0, 1].map(|at| applied[at] & !self.folded[at]);
        let is_whole = !self.is_in_doubt() || !ledger.has(Rule::PledgeOnlyWhole);
        let pact =
            self.pact.filter(|&(to, stage)| to == asker && stage != Stage::Ending && is_whole);
        let pledge = pact.map(|(_, stage)| stage);
        FoldedAnswer { marks, total, applied, is_in_doubt: self.is_in_doubt(), pledge }
    }

    /// `Book::adopt`.
    pub fn adopt(&mut self, mate: usize, answer: FoldedAnswer, ledger: &Ledger) {
        let is_awaited = matches!(self.mates[mate].cover, Cover::Awaited | Cover::Closing(_));
        if !is_awaited && !ledger.pacts {
            return;
        }
        if !covers(self.applied(ledger), answer.marks) {
            if !covers(answer.marks, self.folded) && ledger.has(Rule::AdoptOnlyCovering) {
                return;
            }
            self.folded = join(self.folded, answer.marks);
            self.total = answer.total.max(self.total);
        }
        if answer.is_in_doubt
            && is_awaited
            && ledger.has(Rule::AskAgainAfterDoubt)
            && !std::mem::replace(&mut self.mates[mate].is_doubted, true)
        {
            (self.mates[1 - mate].cover, self.mates[1 - mate].pledge) = (Cover::Awaited, None);
        }
        let unfolded = if ledger.has(Rule::AwaitUnfolded) { answer.applied } else { [0, 0] };
        if is_awaited {
            (self.mates[mate].cover, self.mates[mate].pledge) =
                (Cover::Closing(unfolded), answer.pledge);
        } else if answer.pledge.is_some() && self.pact == Some((mate, Stage::Pledged)) {
            (self.mates[mate].cover, self.mates[mate].pledge) =
                (Cover::Pursued(unfolded), answer.pledge);
        }
    }

    /// `Ledgers::open`: only the disk is left.
    pub fn start_again(&mut self, vouched: bool) {
        self.pact = self.pact.filter(|_| vouched);
        for mate in &mut self.mates {
            let is_covered = vouched && matches!(mate.cover, Cover::Covered | Cover::Pursued(_));
            let cover = if is_covered { Cover::Covered } else { Cover::Awaited };
            *mate = Mate { cover, ..Mate::default() };
        }
    }
}

/// `Slice::add_to`: adds those of the `updates` that the marks lack.
fn advance(marks: &mut Marks, total: &mut u16, updates: Marks) {
    let before = worth(*marks);
    *marks = join(*marks, updates);
    *total += worth(*marks) - before;
}
