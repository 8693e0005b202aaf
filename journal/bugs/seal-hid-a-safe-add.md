# After a seal, an add was called safe and did not count

**How it showed.** A ledger lost its three disks. Its empty keepers took adds of 15,000 before the seal. Afterwards a phone added 7, was told "safe", and the count stayed 15,000
(`sealed_ledger_hides_an_add_that_it_calls_safe`, `sim_seals_upgrades_557020800`).

**The cause.** A destroyed book published what it counted. The sealed book left out each update whose writer shared a bucket with one in the summary. So the total stood above the book.

**The fix.** A summary names every writer, up to 16,384, and that alone made both cases pass. But a larger ledger still had the bug. Its destroyed book now publishes nothing of its own,
and its seal keeps every published total. A total that still gets above the sealed book is [found like any other](total-without-its-batches.md).

**The tests.** `what_a_destroyed_ledger_has_published_hides_no_add_that_is_called_safe`, which the planted bug `destroyed-book-publishes-what-a-seal-leaves-out` fails. The seed no longer plays its old history.
`sim --seals --coarse-summaries` plays with 2 to 16 buckets.
The verdict now requires the very write, and not only the sum, if a phone that knew of the seal called it safe. It also blames a write that the total lacks.

**The cost.** Between the loss and the seal, a large ledger's keepers do not show the adds that they save.
So no roll call ends meanwhile, or a phone would be reset for an add that they hold (seed 27000800). A phone that needs one is told that it is not current.

**A wrong guess.** That it was enough for the seal to keep such a total. Later adds were then rightly in doubt, but for no good reason, and the count lacked what had been published before the loss.
And another keeper goes on counting after the seal is made.
