# A stored sum outlived its shares, and hid safe adds after a restart

**How it showed.** In two ways. A ledger lost all three disks, and the other edges restarted: its last counts then hid as many later ones, even after a seal.
And at seed 50020548 of `driftwood-lab sim --double-losses --slow-links`, a carrier showed a stamp on top of a lost total. After a restart, two safe adds in different ledgers showed as one.

**The cause.** An edge stored the sum of the other ledgers at once, each one's share only at leisure, and a carrier's bound not at all. After a restart it relied on hearing the shares again.
If one never came back, the sum stood above them. It hid what other ledgers counted, and no keeper saw it as an excess.

**The fix** (`tree/saving.rs`). An edge logs each report that has news, and each bound, as it came. So a restart changes no share. The leisurely saving is gone, and so is the sum, which is now only read from folders of storage versions 3 and 4.
Such a folder keeps whatever its sum had outlived before the upgrade.

**The tests.** `a_lost_ledger_hides_no_later_counts_if_the_other_edges_restart_too` and `a_stamp_on_top_of_a_lost_total_hides_no_safe_add_after_a_restart`.

**The cost.** More bytes, in as many commits. An edge writes about what it is sent, from at most 18 siblings among 1,000 edges. From `driftwood-lab gossip --edges 100 --seconds 4`, for one edge:

| | Written before, KB/s | After | Commits a second, before and after |
|---|---|---|---|
| Ordinary peak | 86 | 151 | 48.0 |
| Storm | 2,252 | 3,456 | 49.5 |

We did not measure it among 1,000 edges. An edge there is [sent 1.4 MB/s](../tree-of-totals.md) in the storm, so we expect it to write about 2 MB/s, where it wrote 0.33.

**A wrong guess.** That it would do to store only the neighbouring ledgers at once. A keeper reports its parent's total in the same round as its own, so a distant edge's sum can be a round ahead of every stored ledger.
