# Shipping only the product

**The problem.** About 1,500 lines of `lattice` had one user outside their own tests, a fuzz target. No edge can be given an application that the typed API built.
Migrations lay in six places. The test for each piece was whether the brief needs it, or a program that follows the manual of `9cbd458` uses it.

| Piece | Choice | Why |
|---|---|---|
| `lattice`'s `causal/`, `plain/` and `variable/` | Removed. They are in `9cbd458`. | No replica could store, sync or derive from one, and no page of the manual names one. Tables and tallies are the brief's lattices. To make them real, each would need storage, messages and provenance. They did show in `cargo doc`, under `driftwood::lattice`, so the changelog has a step. |
| `lattice::laws` | Stays | The tests of `flow` and `protocol` check their own lattices with it. |
| The typed API | Stays, and the manual says where its result goes | The manual shows it, and it works: it builds an `App` equal to SQL's, which is what a device takes. Edges still need the SQL file. Printing an `App` as SQL would close that gap, and was not tried. |
| Reading a page's `next` from before `9cbd458` | Removed | It served only a client that was between two pages during an upgrade from such a release. That client gets an error, and reads again. |
| `driftwood-lab compare` and `flow`, which start another program | Stay | The manual shows those commands. |
| Unused fields that keep a stored form, and old stamps | Stay | They are stored data. |

**Migrations** are in `protocol/src/migration/`, one file for each version. Two steps used to write today's type, so the next change to that type would have changed an old step.
They now spell out what they write. Steps still share small types with the runtime, such as `Mark`, `Homing` and `Entries`, and the old disks in the tests guard those.
The step to version 3 stays in `download/subscriptions/`: moving it would have opened some fifteen private names to the whole crate.
