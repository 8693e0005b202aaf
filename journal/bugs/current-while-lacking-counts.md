# An edge was current, and lacked what its side had

**Who found it.** A review of the known issues, and independent fault cases on real edges.

**Cause.** [The rule](current-without-evidence.md) was sound: for each source of writes, an edge needs evidence or an excuse. But excuses were passed on as evidence, and some sources were forgotten.

| What went wrong | Fix | Test, in `sim/src/scripts/currency.rs` unless it is a case |
|---|---|---|
| A write's token was honoured on the word of a keeper that had lost its disk, and whose counts were in no total | Such a book vouches for no batch | `token-of-a-wiped-edges-add-reads-without-it` |
| After a healing, a mate that was still cut off reported the far side "as of now", which stayed good for 4.8 s | A subtree that is given up has no age. Once it has a contact, only that one speaks for it. | `edge-calls-old-counts-current-after-a-split-heals` |
| A keeper returned into a split, and lacked its own ledger's older total | It is not current until both mates or a watcher have answered | `a_keeper_that_returns_into_a_split…` |
| After `stop-waiting`, a book counted from nothing, under the old total | Its edge is not current while a mate may have the past, and gives carriers no totals | `a_keeper_without_its_past…`, `a_sync_is_not_current_if…` |
| An edge lacked the phone's file, which needed more rows in the same edition | No such sync is current. `has_stacked_gates` is deleted. | `an_edge_that_lacks_the_phones_file…`, in `device/upgrades.rs` |
| A stream never said that it was late | Events have `late`, and an empty `change` marks each switch | `stream-never-says-that-it-is-late` |
| A side with no keeper hid a phone's safe write to a set | Its levels are flooded, as a stamp's are | `a_phones_safe_write_to_a_set…` |
| No link went around a contact that missed over 16 edges | One does, if the contact misses most of the edges that this one hears | None |
| An edge with a full uplink was told of a delete, could not fetch it, and took its peers for silent | An edge that hears others, and is heard by none, is not current. Any message ends a silence. | `edge-with-a-full-uplink-calls-an-old-read-current` |
| A keeper that heard its mate 4 s late reported its totals as new | Reports are no newer than the evidence about mates | `a_keeper_that_hears_its_mate_late…` |
| A sync brought no list while its edge fetched a large write from a slow peer | The edge asks its other peers in turn, only while a device waits | `one-slow-edge-stops-every-list` |
| One bulk write ended streams that found no room for it | An open stream waits for room | `one-bulk-write-ends-healthy-streams` |

No periodic work was added. Each fix was switched off in turn, and its test then failed, with these exceptions. The two rules about ages fail their script only if both are off.
Those for the returning keeper and the late mate passed either way, and the link around a contact had none. All three fixes were incomplete.

## The second round

Each of these had been listed "by reading". Each script failed before its fix, and fails with its planted bug.

| What went wrong | Why no script had shown it | Fix | Script |
|---|---|---|---|
| Reports were dated up to 1.6 s later than the evidence about mates | A growing delay makes evidence twice as old as it need be. It takes a link that passes hellos and no batch. | The allowance is deleted. Half of it paid for dating batches by rounds, and they are now dated to 50 ms. | `…owed_in_five_seconds_in_a_tall_tree_too` |
| Above 1,029 edges, each level added 0.8 s to what was called current | It was not listed | Deleted. Such a cluster is sometimes not current. | The judge has no allowance either |
| A returning keeper gave up after two questions, and took any totals for the answer | A stand-in had brought the batch itself | It asks its watchers in turn until one answers, and every comparison meanwhile includes its ledgers | `…not_current_until_a_watcher_answers` |
| No link went around a contact that missed 16 edges | 21 edges will do, if 15 are dead | Its mates are tried at once, then every 5 s, and kept if they answer. The guess at which side the contact is on is deleted. | `counts_go_around_a_contact_that…` |

**What the first costs.** Evidence about a mate is still up to a round old, so among 1,000 calm edges a total can be 4.0 s old by arithmetic, and not 3.2. That leaves 0.8 s for all delays on the way, where there were 1.6.
A second hello to mates in each round would win back 0.4 s, for a ninth more hellos. It is not built.

**The history with two lost disks** could not be played again. Its seed was not recorded, and at the commit that lists it, the judge was switched on in 342 tests, of which three failed, and none over a list.
The one way that we found for a list to lack a safe count which a page has is `a_safe_batch_that_lost_both_disks…`: a phone sends the batch again, to a keeper that is alone. That keeper cannot tell it from a batch that was never safe, and no device may be sent one of those.
It has published nothing, so nothing is owed, and the judge excuses it. With a link, the list has the count within a round. That this was the history is a guess.

**The test for the whole kind.** Two judges look at each turn of every history in which an edge is current. One (`sim/src/currency.rs`) holds it to all that its mates showed. The other (`sim/src/sources.rs`) holds pages and lists to every linked edge's edits,
and to the sum of the safe counts of every keeper on its side, after lost disks too. A quarter of all histories have slow disks, starved edges, and links whose delay grows.

The second judge had two faults of its own. Behind a queue of 4 s, a link that has just come up seems silent. And it asked for adds that a destroyed ledger counts and does not publish until it is sealed.
It looks at every pair of edges, so it first compares an edge with all that any other had, once in 0.8 s, and looks for excuses only if something is lacking.
With that, and the lab's allocator, two tests of random histories took 38 and 24 CPU-seconds, where `58f34287` took 55 and 29. That is one run of each, on a busy machine.

The simulator used to hand each edge its starting rules, and so never played an assumed file. Without that, the record that marks such a file was found to be read without being decoded, and now is.
The judge allows a start to replace one first version by another. Two scripts that need the rules from beside the witness now ask for them.

**Options.** A new kind of event for lateness would make a client of `c662031f` guess, so it is a field, on a `change` that does nothing. To share one step's memory among streams would end no stream either, but needs an account for each step.
To take "current" away in place of linking around a contact is simpler, but leaves the edge without those counts for the whole split.

## Keepers that went back together

`Short` was the only state that took "current" away, and a book is short only if some edge in reach remembers more. Two keepers on old disks, or on empty ones with no outsider in reach, were `Recovering`. They also answered carriers, and vouched for a token's batch. Each of those has a script that failed first.

A book now notes, on disk, that it *may be old*: from a start that no witness vouches for, until it has covered a mate that was not in doubt, or all its mates. Meanwhile it counts as one that awaits its past.
The note also ends if its edge catches up unaided, no mate was in doubt, and the book has all that others remember. We first left that out, and a wiped edge on a sound side was not current, since it kept a second ledger with two silent mates.

| Option | Why not |
|---|---|
| Not current while a book awaits any mate | One dead keeper would take "current" from a keeper that has a sound mate's book, and from every new keeper beside it. |
| The same, unless a sound mate has answered, with nothing stored | Two founders whose third has not started are in doubt for good, and so are the keepers of a new ledger. |
| Note only `stop-waiting` | A keeper that is wiped later catches up from the one that stopped waiting. And both answered carriers before that. |

**The rules had the same hole.** An edge that had stopped waiting called itself caught up, and that bore out its own rules and its peer's. It now holds uploads until an edge that has the rules, or every member, has answered, and its hellos say so.
And an old disk's rules were copied beside the new witness, where the next disk took them for the latest. They no longer are.

## What is left

- **An edge with no link across a healed split** goes by its contacts' last reports, for up to 5 s. Until a message can reach it, it cannot tell a split that has healed from one that has not. "Not current" is true in both, but then one dead edge takes "current" from every other, which the promises exclude. An independent check agreed, so it is a stop.
  `…owes_the_other_side_after_five_seconds` shows the bound.
- **An edge gives no list for 3 s after a pause.** To give it as not current takes one line, but has an edge that runs late build lists which phones then fetch again elsewhere. That was not measured in a large split, where it would matter.
