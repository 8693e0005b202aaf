# A total without its shares hid a side's own adds

**Since then:** `known_issue_totals_beyond_the_quota_of_shares_hide_a_sides_adds` is no longer an expected failure. The rest is as it was written.

An independent check of the edges found it: `own-sides-adds-are-hidden-in-a-split`. A read token brought a far edge a total of 100 for seven ledgers, just before a split. A ledger on its side then counted 50 more, and all stayed at 100 until the split healed.
An edge that keeps no ledger holds only the root, and did the same among eight edges.

## Cause

A node is the greater of what was heard and the sum of its children. The reports that would have explained the 100 were cut off, so the 50 only filled it up.

## Options

| Design | |
|---|---|
| Edges under a node refuse its total | The far edge has shown 100, and still hides the 50. And a read token could not be honoured. |
| Put on top what a ledger counts after it has heard the total | That needs the word of all three keepers, and doubles an add if one is wrong. |
| Every edge holds every ledger's totals | It is the only complete cure. At 1,000 edges it takes 334 vectors on each edge and in each round, in place of 18. |
| **Shares travel with a total, and are remembered for a while** | Chosen. They are lower bounds like any total, so they can double nothing. |

The receiver merges the shares of nodes that it holds. It adds up the others, and passes them on with its own totals. An edge with a silent sibling also asks one of its watchers for that share in each round, since busy edges compare no totals.

`scripts/shares.rs` splits 90 random clusters behind a total, with tall trees or with edges that keep no ledger. It also shows that both kinds hide adds when the shares are dropped.
The scripts of contested totals now drop the shares, so that they still meet a total that nothing explains.

## Cost

Up to 1,024 numbers in a short message, and up to 12 MB of memory. These are bounds and estimates, not measurements.

We first left comparisons without that bound, as rare. In a split they are not, and 200 edges then [stalled](stall-after-a-split.md).

## Long messages, and restarts

At first a message of over 256 cells had no shares, and none was on disk. Independent checks of totals and of load showed both: `wide-batch-brings-a-total-without-its-shares`,
`own-sides-adds-are-hidden-after-a-wide-read` and `restart-forgets-the-shares-of-a-total`.

A higher bound for each message would bring the stall back, and would not help: a few hundred changed cells spoil every bucket, so an answer then has all the cells there are.
But a share matters only until the reports of its parts have arrived. So a long message has the shares of the cells that have risen in the last 8 to 16 s.
A quota bounds the work: 131,072 shares at once, and 4,000 more each second. Reports and comparisons may use an eighth, which leaves the rest for the messages that overtake them.

Shares go into the log of totals, where an earlier release skips them. That costs a record for each message with a new share. Neither cost was measured under load.

## What is left

Adds can still be hidden until a split heals, though never for good, where a total came without its shares or they are forgotten:

- Its sender had used up its quota, as it does throughout a storm. Reports of the parts leave at about the same time, so after one split that is about a round's adds. It is more if an edge changes sides.
  `known_issue_totals_beyond_the_quota_of_shares_hide_a_sides_adds` shows it.
- Its edge has since heard 131,072 other shares.
- Its cell was contested, or its sender is of an earlier release.
