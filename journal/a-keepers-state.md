# A keeper's state

## The problem

What a keeper might do followed from eight fields of `Book`: `awaited`, `doubted`, `past`, `is_muted`, `pact`, `behind`, `is_provisional` and `third_copy.is_awaited`. Any file could change them.
Rules such as "a bound keeper that falls into doubt is only pledged" were written at three call sites, and nothing checked them. `ledger/` and `tree/` had 12,802 lines, and were to end under 12,000.

## The state

| Option | Why, or why not |
|---|---|
| A plain status, with the fields beside it | The fields stay, and the status is a ninth that can disagree with them. |
| One variant for each combination | Past, doubt and pact multiply to about 20, and most events would need an arm for each. |
| **Five variants that hold what is awaited and the pact** | Chosen. A book without its past has no pact, only a `Short` one is muted, and a `Whole` one awaits nothing, by construction. |

`State::after` is a pure function of a state and an event, in three small tables: what is awaited, the pact, and the variant. `Book::apply` is its only caller, and then asserts six invariants.
Three sets stay beside the enum, private to that file: `behind`, `pursued` and `doubted`. They are facts about single mates, and can hold in any state.
A seal is no transition, since it replaces the book. What is stored did not change, so there is no migration.

A broken invariant stops the edge. A stored state cannot make that a loop: `Book::resume` drops the edges that are no mates, and builds the state through the same events.

A wrong guess: `apply` could plan a checkpoint for the end of the turn, and the callers forget about it. But a start commits without a turn, and a fold must not be stored halfway. So there are `apply` and `apply_and_save`.

## How it was checked

`driftwood-lab sim --digest` hashes every message and every write to a disk. It was compared before and after, on 24 histories of each of 14 kinds, and found two differences that no test did.
A start on an untrusted disk moved the pact's ticket on, and a holder listed its gaps in another order. Both were harmless, and both were taken out.
After the second step the digest of `--days` differed too. The closing of days had changed in between, and the two were not told apart.

## The lines

| Change | Lines of `ledger/` and `tree/` |
|---|---|
| The enum, its events and its invariants | +212 |
| One merge of another's folded state, for three. One log of folded batches, for two. One record of doubts, for three. Shared readers of records, and conversions of enums. Defaults in constructors. | -283, and about 100 are added in `stored.rs` and `wire/fields.rs` |
| One way to find what a peer lacks of a node, for two. This alone changes messages: some are shorter. | -28 |

So the aim of 12,000 was missed. The guess was that repeated logic came to 600 lines, and it was half of that. What is left is mechanisms, and each is held by a promise:

| Could go | Lines, about | Held by |
|---|---|---|
| The pact, the third copy, the late copy and the retained log | 950 | The decision to keep the pact |
| Seals and summaries of storage version 6, with muted books | 200 | Stored data of every version opens whole |
| The floor of storage versions 3 and 4 | 45 | The same |
| Paged checks of a given-up book, beside digests | 70 | Edges of `c662031f` upgrade one by one |

To pass the pending log, the tree and the IO as one argument would save about 90 lines of signatures, and to move the unit tests out about 500. Neither removes anything that a reader must understand, so neither was done.
