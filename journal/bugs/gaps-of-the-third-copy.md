# Four gaps of the third copy, and a stamp after a seal

All had been found by reading. Each now has a script in the simulator, which failed first.

| Bug | How it showed | Test |
|---|---|---|
| A sealed ledger had no third copy | 105, where 108 were safe | `what_a_sealed_ledger_counts_without_a_keeper_outlives_two_disks` |
| The copy lacked the export's entries | 1 of 102 updates was exported | `a_write_of_a_side_of_two_is_exported_if_another_edge_has_shown_it` |
| Edits left ahead of their book | A write's rows outlived its add | `no_edit_leaves_a_side_of_two_ahead_of_the_adds_that_it_has_folded` |
| A late copy was stranded once the log was full | 4 in place of 5 | `a_late_copy_is_merged_however_much_the_keepers_have_folded_since` |
| An unused stamp was in doubt after a seal | Refused, and never counted | `a_stamp_from_before_the_seal_counts_once_if_no_lost_total_may_have_it`, `unused-stamp-is-in-doubt-after-a-seal` |

## Choices

**The sealed ledger.** To copy it, a holder would need its doubts and its provisional state too. But it has no new writers, so its backlog is finite, and a pair need not fold it. The pact is still made, so a partner can still vouch for a wiped one.
Its export waits for the third keeper or its successor, which by default takes the same ten minutes as a pact's patience.

**The export's entries.** Sending them with the copy has no bound, since a side of two may have folded for days. So the holder confirms a copy only once it has the entries, or has read each spool once, and until then asks for patience.
It does not wait for its refill to end: that needs the keepers to fold their backlog, which one whose partner has died cannot, and its totals would wait for good. Both partners are confirmed together, or one's next copy would restart the reading for the other without end.

**The edits.** Holding them as totals are held would stop a keeper that needs its edits before it can have the book. But an edit has its write's adds in it, and a message can enclose batches. So an edit that leaves a bare book takes its batch along, and nothing waits. Edges of `c662031f` understand that.

**The late copy.** To stop folding when the log is full fills the same disk, and memory too, and stops the export. So the log just has no limit. It costs a copy of each batch for as long as some edge is neither back nor retired.

**The stamp.** A device's update was already judged by the seal. A commit now is too, and is refused only if that puts it in doubt.

## What is left

An edge that is catching up, and is sent whole tables and several pages of carried batches, gets the rows before the book, with the adds of only the newest edits. It has then lost its own disk, so the pair's would be the second and third.

Two bugs of clones stay, each now with a test that is expected to fail. Both need a running clone or a hostile phone, and [now a pact](#twins-of-a-lost-keeper).

- **A twin at a keeper that a pact has left out counts in part.** The pair has folded those stamps, and cannot tell the twin from a resend.
- **A twin whose keeper is lost hides later adds.** Its stand-ins have the batch, but its mates have folded those stamps.

| Cure | Why not |
|---|---|
| Stand-ins keep the admission, and pass it on | The other keepers may fold first, on the word of the wiped one's successor, or in a pact |
| That successor gives no evidence until it has caught up | One dead edge then stops the folding, and a pact still defeats it |
| A total leaves only once a mate has admitted its writes | A side with one keeper would count no phone's adds |
| Count a batch that contradicts a mark under a new writer | A hostile phone can match the hash, and an honest clone's shared writes would double |
| Raise the book to the total | If the total is from three lost disks, its writers' resends would double |

These were argued, and not built. What would do is a digest of each folded write.

## Two histories that no keeper can tell apart

A second attempt looked for a cure that costs an ordinary return nothing, and found that a pact forbids one. The keeper that is left out is handed X1 and X2, and shows their sum.

| Write | Stamp | Adds |
|---|---|---|
| X1 | 1 | k+5, a+1 |
| X2 | 2 | k+5, b+1 |
| Y1 | 1 | a+1, c+1 |
| Y2 | 2 | b+1, c+1 |

In one history the pair folds X1 and Y2, and in the other Y1 and X2. Its totals are the same, and a hostile phone can make the mark's hash the same. No read may go back, so every distinct write must count.
That gives a=1, b=2 in the first and a=2, b=1 in the second, and either exceeds what was written in the other. `twins_across_a_pact_show_the_greater_total_of_each_key` plays both.
If the left-out keeper also loses its disk, its stand-ins are in its place. The books can then reach k=10 only by counting a write in part, and until they do, later adds are hidden.

| Cure | Why not |
|---|---|
| A digest of each write that is folded while a mate is behind or wiped | It works, and grows for as long as a keeper is dead. A pact exists to prevent that. |
| Compare with the retained log, and count a proven twin under a derived writer | It covers the first 16 MB of a pact. That narrows the window, and leaves the kind. |
| A strong hash in the mark | It also covers the writer's later writes, whose bodies are gone, so no body can be checked against it. |

A wrong guess: the first pair tried had one twin, which the pair had either folded or not. That forces nothing, since to drop the twin is right in both. It takes a total that proves some twin, and does not say which.

## Twins of a lost keeper

Both known tests set the pact's threshold to 0. With the default, one lost disk hid counts all the same, and with no pact: the successor hears its mates first, so it took their twin for the first, and let them fold it.
The stand-in's twin came a moment later, and was dropped (`a_twin_whose_keeper_is_lost_counts_whole`).

A keeper on a disk in doubt now folds nothing, and gives no evidence, until it has the batches of every member of its quorum that is in reach. It then admits all that other edges have brought.
Twins are counted as before, by comparing bodies under unfolded stamps, so there is no new way to count, and none to double. The table above rejected the wait, since a dead edge would stop the folding. But it need not wait for one that is silent.

**What is left is folding that goes on while every holder of a twin is out of reach,** in a pact or beside silent stand-ins. We hold that to be forced, and it has had no independent check.

1. A side with one keeper counts phones' adds, and shows them. No read may go back, and nothing may double.
2. The others cannot tell that side from a dead one. With a bounded disk they must at some time forget the bodies of their writes.
3. From then on, [two histories](#two-histories-that-no-keeper-can-tell-apart) leave the same bytes, and no count of whole writes is right in both. That argument needs no weak hash: with more histories than the keepers have bits, two collide.

So every design has a window within which twins count whole. Ours is the pact's threshold.

| Not built | Why |
|---|---|
| Compare with the retained log | It widens the window from 4 MB to 20, as the threshold could. And the log is no account of what was counted: it has twins that were dropped, it may end within a group of twins, and a comparison may have raised the totals since. Each of those doubles a write. |
| Raise the book to a total that outlasts a roll call, while fewer than three disks have been lost | Adds from before the roll call's end stay hidden, so no final count is more exact. And a loss that is miscounted would double, where it now hides. |
