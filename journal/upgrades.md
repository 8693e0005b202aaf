# A new SQL file in a running cluster

The starting design has no upgrades, and until now one fingerprint had to match on every link, disk and device. All figures here are ours.

## The problem

Relations and columns were numbered by their place in the file, and those numbers were in every edit, batch, total and cursor. A phone may be away for
days, a game is not updated for months, and a cut-off edge refuses nothing. So several files are in use at once, and not only for a moment.

## Identities: a history, or hashes

We weighed two designs on paper, and built the second.

**Number things in the order in which they were applied.** Ids stay small. But two files applied on two sides of a partition both take the next number, so
it needs a vote, which a cut-off side cannot get. And a file alone no longer says what its ids are: a freshly built game would have to ask first.

**Hash the declaration.** A variable's id is a hash of its name, kind and key. A column's is a hash of all that is declared of it. Two files can then
never give one id two meanings, a game needs no history, and applying needs no vote. It costs 5 bytes where there was 1, once for each group of keys, and a
small hash table where there was an array. One format had the id beside every key, and a test caught it: 240,007 bytes of metadata for 191,744 of data.

Ids have 32 bits. A clash within one file is refused. A clash between files that were written apart [is caught when they meet](bugs/clashing-ids.md).

## Columns: no migration

An insert mints one dot for each column, by position. So an old row has no dot for a new column, and yet a view that reads its default must rest on
something that an update can kill.

| Option | Why not |
|---|---|
| Rewrite every row | A storm, and every edge would do it apart. |
| Spare dots in every insert | A limit on columns, and larger numbers in every download. |
| Insert the row again on the first update | Concurrent updates of its other columns would be lost. |

Instead each row carries the *heading* of its insert, an update may name any column, and a lacking column shows under a dot that everyone works out and
nobody mints. A table is then a lattice with no schema, and a file is only a way of reading it. The heading shares the pointer that held a row's updates, so a row that was never updated
is no larger. Two things needed care. The publisher must not take such a dot for an edit that the phone lacks. And a `MERGE MAX` column must settle its contest with the default
where it is written, since a merge knows no default.

## Views: editions

Adding a column to a table moves the positions in every plan over it. So comparing plans would resend views that had not changed. An *edition* is a hash of
what lies below the cut, with each column named by where it comes from. Cursors belong to an edition. A change above the cut costs a phone nothing but the file.

**What should an old game see?** We could have kept serving it the old definition. That costs an edge a feed for each version still about. Worse, a view is
often changed *in order to* stop phones showing something, and old games would go on showing it. So the phone fetches the cluster's file, holds the new
edition, and shows it in the columns that it was built with. That is why a view may not lose a column.

A new edition starts from an empty cursor, but asks for no large values. They are named by dots, which do not change, so the phone asks by name for the few that
it lacks. Only the first round works so: under constant edits, every later one would lack something new.

## Versions in the charter

A map from digest to number and file. A superseded file leaves only its name and its limits, so the charter holds one file, or two after a partition. Data is
checked against the union of all versions, and read by the one in force.

An empty edge knows only the file that it was started with. If that merged like any other, a file that was never checked could win a tie and become the
cluster's. So two sets of versions merge only if they share one.

## What a change costs

`DRIFTWOOD_CAMPAIGNS=40000 cargo test --test cli under_writes -- --nocapture`: three real edges, 40,000 campaigns and 12,000 contracts, while one client edits,
one reads and one phone syncs, each every 10 ms. Three runs, in the test profile (`opt-level = 1`), on a memory file system, on a busy machine. A release build was not measured.

| File | `apply` takes | Longest read or write | Longest sync | Gossip, with the edits' own |
|---|---|---|---|---|
| The same | 23-27 ms | 7-8 ms | 12-37 ms | 1.3-1.4 KB |
| A column, a counter and a view added | 340-361 ms | 154-168 ms | 265-324 ms | 11-13 KB |
| `ads` changed | about 1 s | 370-618 ms | about 1 s | 23-36 KB |

| A phone downloads | Bytes |
|---|---|
| The whole view | 8,275,000 |
| Nothing new | 949 |
| After the additions: the file | 2,035 |
| After `ads` changed | 108,700, in 0.2-0.3 s |

No request failed. The pause is one turn of the core, in which it derives views afresh. It does that even for an unchanged view whose table has gained a
column, because the graph is fed rows in the new form. Deriving in slices, beside the old graph, would hide the pause. It is not built.

## What the checks found

`driftwood-lab sim --upgrades` applies files at random edges among all the other faults, and updates games.

- **A storm of hellos.** An upgraded edge can safely take messages from an older one, so we let it take all. But a hello draws reports, and the older edge
  answers each message that it cannot read with a hello. 9 of the first 40 histories did not end within 12 s. Hellos of an earlier version are no longer taken.
- **Catching up too soon.** A wiped edge heard its mate only in another version, so the link was not alive, and after four rounds it gave the mate up. 5 of 5,000
  histories. It now waits for any edge that answers.
- **A second's wait** for the longest sync, in the measurement above, when the pause was 170 ms. An edge speaks in the new version a round trip before its
  mates have it, and they dropped its batch. They now keep such messages for a second, and the figure fell to about 300 ms.
- **One lost write, not explained by upgrades.** [ledgers.md](ledgers.md) has the rule that now guards against it. In 1 of those 5,000, an edge's own add was called safe when a mate stored it, though that mate lacked the
  adds before it, whose other copy had just been wiped. Then the edge's disk went too. That is our reading of the trace: no file was applied in the last 8 s of it.

After the first three were fixed, 5,000 histories passed, with 42,236 files applied and 20,794 games updated. The slowest agreed 25 s after healing, which includes applying
a last file. The fixes change what a seed plays, so this run says nothing about the fourth.
