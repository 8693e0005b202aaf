# Which counts a phone is sent, and what a carrier may count

**Overturned in part** by [only-keepers-count](only-keepers-count.md): carriers no longer count.

Follows [counting-less.md](counting-less.md) and [tree-of-totals.md](tree-of-totals.md). All figures are ours. They come from debug builds on a machine
with more work than cores, where like runs differed by a fifth.

## A phone is sent only safe counts

**The problem.** An edge sent phones its tree's root, with the batches that only its own disk had. Cut it off, add 10, sync a phone, and wipe the edge:
the phone hid that ad for good, since it merges counts by max. The edge's own readers must still see the 10 at once.

| Option | Why not |
|---|---|
| Hold phones' counts back until the batches before them are safe, as is done between edges | One lone batch freezes every count. After a restart nothing has been let through yet, so a cut-off edge would list every capped ad. |
| Keep lone batches out of the tree, and add them for the edge's own readers | Read tokens, catching up and changes of layout all rest on the tree having what readers saw. |
| Send the root less what is lone | A maximum cannot be subtracted. A root that was heard may not have the lone batch at all. |
| **Where the tree has something lone, sum afresh: what was heard, and what the books have safely** | Chosen (`ledger/withheld.rs`). |

The first three were rejected on paper. A lone batch also holds back its writer's later ones, which could not be counted without it. A *stranded* batch, which
a mate has behind a gap, is sent: other edges are told its totals, and would send them on anyway.

**Restarts.** The disk did not say that a client's batch had since been copied, so every unfolded batch was lone again after a start. A cut-off edge would have sent
less than before. It now stores the batch's name. Doing that at once (`c4837bc`) gave each sync a commit of its own. Now (`fc274d5`) it waits for the round, unless
something that devices are sent has changed. At the ordinary peak that is 1.4% more bytes to disk, against 3.9%.

**The cost.** We had guessed that it would be nothing, since a batch only waits a round trip before it is added. `gossip --edges 6` showed otherwise:

| The core's CPU in the storm, ms/s | Before, run beside it | After |
|---|---|---|
| Each round and each edit shows lone batches too (`c4837bc`) | 557, 654, 621 | 873, 900, 909 |
| Only a reader does, or a batch's second round | 470, 544, 497 | 589, 835, 619 |
| And a sync with no download waits until its batch is safe | 530, 425, 458 | 542, 527, 540 |

A lone batch that is shown costs a second vector, and its cells are summed again when it is released. So it is now shown only if somebody asks. An edit may then lower a cap while the batch
waits, so its headroom is found again. The latest total is as late as it was in the storm, 1,240 ms, and 1,340 against 1,220 at the peak.

**What we missed.** Seed 10186 of `sim --seals` sealed a ledger over a lone batch, and restarted the edge. The tree still had the count, and no book knew of it. Such batches are now named on disk.
And we took any total above its book for one that was heard, and so safe. In seed 10139 of `--absences` it was the book's own, lone counts and all, from before it adopted a clone's smaller updates.

**What it gives up.** At a cut-off edge, one phone's impressions no longer hide an ad from another. A phone there is sent the safe count, and has its own number. It shows the greater, and not
their sum, since it cannot tell whether they overlap. Its sync is still *current*: it has all that the edge may send.

## A carrier counts what it carries

**The problem.** Split `ABC|DEF`, and hand D ten impressions for ABC's ledger. They are safe on D and E, and that side went on showing 0.

**Why the greater, and not the sum.** D knows a total for the ledger, but not which updates are in it. Only the keepers have the marks. The phone cannot say either: it may have lost a reply, and
a restored copy of its folder may have handed over the same updates without its knowing. So the most that D can prove is the greater of that total and the sum of the distinct updates that it carries.

| Where the sum goes | |
|---|---|
| Only into D's reads | A read token from D could not be honoured elsewhere. If the batch is then lost, D differs from the others for good, or falls. |
| Into the ledger's node of the tree | Its keepers would hear of more than they had counted. New or wiped ones would call the ledger destroyed. |
| Into the root | It would swallow what E counts itself, until D has heard of that. |
| **Beside the node: its parent takes the greater of the two** | Chosen (`tree/carried.rs`). Storing, comparing and catching up need nothing new. |

The sum is told to every link as it rises, and passed on. It begins only when no keeper answers, and is dropped when one does, so an ordinary roamer costs nothing.

Two things about stand-ins had to change. They were chosen in turn, so no edge had all the batches. Now all edges rank them alike for each ledger. Among six edges one of
them then has everything. Among many, carriers with different links may choose differently, and their side shows the greatest of their sums. And a stand-in used to take a batch whose predecessor was
still lone. If that was lost, the sum would have counted what no keeper ever can. It now refuses such a batch.

**What is left.** The keepers never count a safe batch if both its disks are lost, or if a phone that was cloned with its witness gave them other updates under the same stamps. If it has been shown
by then, it stays in the total, and hides as many later counts. A keeper's published total does the same. The only other ways are a read that falls, or edges that disagree. The total is never less than it would have been without the sum.
