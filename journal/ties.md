# Ties: adds that keep their order, and tokens that add up

**The problem.** Only edits [were held back](bugs/writes-overtook-their-tokens.md) for what they follow. An add showed before the edit whose token it had, a write's edits showed before its adds, and half of a write showed while its edge was dead.
Three expected failures showed it. The cause was one: a total does not say which writes it counts. The cure had to leave plain adds as cheap as they were, and let no slow edge hold up other writers.

None of the rejected options was built. They were judged by reading.

| Option | Why not, or why |
|---|---|
| Publish the add only once every edge has the token's edits | One slow edge delays it everywhere, and a split for good. |
| Show no totals at an edge that lacks an edit which they follow | One dead edge freezes every count there. |
| Put the write's totals in its edit | They would pass no barrier, and devices are sent no bounds. |
| Refuse a batch until its receiver has the token | The answer that brings the token waits at the barrier for that batch's copies. It deadlocks above 32 KB. |
| Give the add an empty edit, and reuse the order of edits | Devices would show its dot, could not carry it, and would fetch a basis after each such add. |
| **Name such writes in messages, and let the receiver ask** | Chosen. |

## The rule

A write with adds, and either an edit or a token, gets a *tie*: a dot in a set of its own. An edge takes the tie when it shows the write.

1. A message names the ties that its receiver has not confirmed. With none, it has no more bytes than before.
2. A receiver that lacks one puts off that message's totals or edits, and asks for an answer. That has the sender's edits, totals and ties in one step. So a message waits only for what its own sender has.
3. A keeper stores and confirms the batch at once, so the barrier and other writers do not wait. It counts it in the step in which it shows the edit: when it has the tie, or has reached the token that the batch lists. If a roll call brings neither, the token's writes are lost, and it counts without them.
4. An edge that only carries the batch shows neither half. It used to show the edit.

A keeper that reaches a listed token takes the write's own tie. With one tie for each keeper, three mates would each ask two others.
An edge that does not keep the ledger makes two, one for the token and one for the write: the keeper needs the first from it, and it needs the second from the keeper.

**A wrong guess.** We thought that every copy of a batch has the same ties. But a stamp is committed many times, and one commit's tie can be lost. A keeper then waited for a roll call, which waited for the batch that a mate had counted to fold.
Random histories with tokens on their commits found that in 3 of about 1,000 seeds. A keeper now also counts what a mate has counted, once it has that mate's ties.

The stored permits are gone, since a keeper reads them from the batch.

**Cost.** A tied write takes one comparison of totals at each edge, at most 20 a second, and about one a second in a storm. Reports that name it wait that long. This is a bound, and has not been measured under a storm.

On seven real edges with kills, `writes-in-order-show-in-part` failed before and passes now. With three of the seven at `c662031f`, every count came out right, and the old edges showed halves as before.

## Devices

- **A phone carried an edit past its counts.** It is no longer given such an edit, so the other side treats it as it does a phone beyond 256 KB. To seal the counts with the edit would keep it current, but a token may have only a digest, and a total from a side of two could outlive its writes. In a calm cluster the edit is not reported as overflow once every link has it, or each would have all phones fetch a basis.
- **A write with adds is still carried.** A side with no keeper shows its adds as it does those of a stamp without priors.
- **An edge sent devices a peer's edit without an earlier one** that both had committed, and that lay in its own backlog. It now asks for its unpublished edits along with any other, so the peer sends them in order. The review proposed to queue peers' edits behind lone ones, but then one large edit on a slow link would hold every removal back from devices.

## Tokens

**Two tokens did not add up.** The review proposed that a token name its batch. A read would then ask a keeper, and fail while the keepers are away. Two ledgers under one subtree would still merge by maximum.
Instead a token lists each add with a total from before it was stamped. Of any adds, the first one's prior counts none of them, so the least prior plus all amounts is a lower bound. It needs no message.

**A restored machine honoured a token without its writes.** A token named a revision of a disk incarnation, which a snapshot with its witness keeps, and an equal incarnation was not even compared by number. Revisions now name the run that made them. An answer lists the present run among its forebears, so `c662031f` reads the new tokens rightly.

**The token of a saved commit forgot the token that it was given.** Only a safe reply joined the two, since a saved write may not show at its edge yet. Now every reply does, and a saved one keeps the dots and levels that its edge does not show.

## A total that hides the add

A tie says that an edge has counted a write. But a total that it has only heard can stand above its own count, and then reads do not rise. That showed an edit without its add in two ways, and each has a script that failed first.

- A keeper met the listed token by such a total, and counted the batch under it. It now waits for the tie, whose answer has the committing edge's total, or for the missing batches.
- A keeper that committed the write showed its hidden add in the overlay, and sent the edit without that. It now takes a tie that needs bounds, as a carrier already did.

## A stamp's priors

They can count a tied add, which a cut-off edge then showed without its token. A stamp now names its edge's ties, where it had a set of edits that no release reads. An edge that lacks one caps the priors at its own totals.
We had rejected the own total as a prior, since it may count an earlier commit of the stamp. But the lesser of the two is still a lower bound, and brings nothing from the other side. If a keeper answers, no prior is used, or a second commit there would bring the tied add after all.

| Option | Why not |
|---|---|
| A second prior, from before the unsettled ties | An edge that only hears totals does not know which cells a tie has raised. It would keep their earlier totals for as long as a split lasts. |
| No prior | The edge's own saved add hides under any total that it knows. |

## What a tie's answer carries

An edge that lacked a tie asked for everything, and the answer carried every total that its sender had heard and the asker had not. Ten writes a second, each with an edit and an add, made 30 edges compare all their totals at each hop, and no page was current.
An edge now keeps the cells that each unsettled tie has raised, and an ask that is only for ties is answered with the edits and those cells' totals. An older edge ignores the flag and answers in full. Under those writes all pages are now current, and the edges use 1.8 cores.

## What is left

- **Concurrent writes to one key can show both edits and one add,** with no fault. Commit `8fa62761` has a fix, under which the script passes: each such add travels with a prior, in its batch and in answers, and the overlay shows their sum. It has not run on real edges, and a review did not take it. Its bound is sound, but it gives no priors to a device's call, a write of over 64 keys, or an edge that has restarted, so the bug would stay.
  And every write with an edit and an add would pay, by an amount that nobody has measured: each answer scans the last five seconds of such adds, and each turn sorts those of a busy key. It also stops judging edges that are catching up, after a failure that was not traced.
  To raise the count whenever an edit first shows would need no prior, but would double the adds of a deferred stamp.
- **A capped prior can count the stamp itself.** The edge has heard 1 and reaches no keeper, and the stamp's prior is 1. In one history both are the same plain add, and it must show 2. In the other the prior is a tied add, its total is an earlier commit of the stamp, and it must show 1.
  The edge has the same bytes in both. So only the second prior would tell them apart, and this is not forced.
- **A stamp that rests on absent edits shows its adds first,** since an add shows at once at its own edge.
- **A roll call does not wait for a batch that waits,** or each would wait for the other. If the committing edge loses its disk just then, a device that it had sent the count is reset, though the add counts a moment later.
- Only a token's last 64 adds add up.
