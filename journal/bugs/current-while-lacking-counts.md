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
The scripts for the returning keeper and the late mate pass either way. So did one of 63 edges for the link around a contact, which took minutes and is not kept. Those three fixes rest on reading.

**The test for the whole kind.** `driftwood-lab sim --slow-edges` adds slow disks, starved edges, and links whose delay grows. The judge of all histories holds an edge only to its mates, and judges no counts after a lost disk.
A second one (`sim/src/sources.rs`) holds pages and lists to every linked edge's edits, and to the safe counts of every keeper on the edge's side.
Its first failure was its own: behind a queue of 4 s, a link that has just come up seems silent.
Tried on other kinds of history, it failed four tests of the first 293. In the one that was read, lists lacked a safe count that the edge's pages had, after two lost disks. That is not traced.

**Options.** A new kind of event for lateness would make a client of `c662031f` guess, so it is a field, on a `change` that does nothing. To share one step's memory among streams would end no stream either, but needs an account for each step.
To take "current" away in place of linking around a contact is simpler, but leaves the edge without those counts for the whole split.

## What is left

- **An edge with no link across a healed split** goes by its contacts' last reports, for up to 5 s. It cannot tell that the split has healed, but that is not forced: "not current" is true in both histories. That cure lets one dead edge take "current" from every other, so it is not built.
- **Evidence about a mate is up to two rounds old without any fault.** A tall tree, or waves, leave no room for those in 5 s, so reports there are dated up to 1.6 s later than the evidence. A script with 15 edges in three levels did not show it. A fix needs more frequent hellos between mates, or gives up "current" in healthy large clusters.
- **An edge gives no list for 3 s after a pause.** To give it as not current takes one line, but has an edge that runs late build lists which phones then fetch again elsewhere. That was not measured in a large split, where it would matter.
