# Model-checking the ledger

**Since then** keepers send [receipts](what-a-batch-costs.md#receipts) unasked, and for those the rule that an answer echoes its session is needed again.

**Overturned in part:** the model's marks are now sets, since writes [count in any order](whole-writes.md). No history of it then needs the two rules about sessions, which guarded batches behind gaps. They stay, so that a folded batch has three copies. The model has no clones.

`cargo test -p driftwood-protocol --test ledger -- --nocapture` visits every history of one small
ledger, with stateright. It took 19 s on a busy machine. All figures here are ours.

## Why a model, and not the shipped code

The shipped `Ledgers` holds timers, windows and counters, so no two histories would ever meet in one
state. So `tests/ledger/keeper.rs` restates the rules, and names the function that each stands for.
Nothing keeps the two in step but people. As a guard, each rule below is also a planted bug in the
shipped code ([mutants.md](mutants.md)).

## What must hold

1. A keeper that is whole has counted all that any keeper ever folded. At most two disks are bad at
   once, so some keeper always is whole, and nothing is lost.
2. Folded totals are exactly the updates up to the folded marks, so nothing is doubled.

A fault is a kill, a power loss, a wipe, or any old disk.

| Batches | Faults | One late answer | States |
|---|---|---|---|
| One | 3 | no | 704,244 |
| One | 2 | yes | 386,430 |
| Two in sequence, in any order of arrival | 1 | yes | 1,742,682 |
| Three updates, cut as 1-2 and 2-3 | 1 | no | 170,118 |
| Two writers | 1 | no | 159,487 |
| Two writers (once, by hand) | 2 | no | 7,036,394 |

`LEDGER_MORE_FAULTS=1` goes one fault deeper. Two such runs did not finish in a minute, and we stopped them.

Since then a keeper in doubt gives no evidence, so these counts are now a fifth to a half as large. [dead-keepers.md](dead-keepers.md) adds pacts to the model.

## Each rule is needed

| Without | Shortest counterexample |
|---|---|
| Folding only at three | 4 steps |
| Asking the other mate again after a doubtful answer | 9 steps, two wipes |
| Awaiting the mates' unfolded batches | 10 steps |
| Adopting only a state that covers one's own | 12 steps, two writers |
| Forgetting a mate's answers when it starts again | 14 steps |
| Answers that echo the session | 15 steps |

The second rule is new: see [simulation.md](simulation.md). Both session rules look idle at first,
because a wiped keeper also waits for all that its mates have counted. They are needed for a batch that
a mate holds but has not counted, since it came early. **Overturned:** batches now [count in any order](whole-writes.md), and the model holds without either session rule.

## What is abstracted

- A question and its answer are one step, which may come at any time, often, or never. That stands for
  loss, repetition, timers and couriers. Only one answer at a time is late.
- Any keeper may get any batch at any time. That stands for phones, carriers and stand-ins.
- An old disk is any folded state that could have existed, with any batches.
- Marks are compared whole, not in buckets. There is one key. Applied totals are not kept, only marks.
- Everything is on disk at once, so a restart never takes folding back to a checkpoint.
- Not there at all: forks, the tree of totals, a destroyed ledger, and a witness that lies.
- It checks that all can be folded after the faults, not that it must be. The simulator checks that.
