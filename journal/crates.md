# Crates for the simulator, the comparisons and the HTTP types, and one test kit

**The problem.** `lab` held the simulator, the load tool and the rivals' clients, so a script of the simulator waited for differential-dataflow to build. `client` linked the whole server for its JSON types. The tests had thirteen clusters.

| Question | Options | Choice |
|---|---|---|
| Where does `driftwood-lab compare` live, once `compare` depends on `lab`? | A third crate for the command, above both. A Cargo feature. A second program, which the command becomes | The second program. With the first, the lab's tests still build every rival. A feature would hide the comparisons from a plain workspace build. It costs a second file, and makes the load tool's parts public |
| What does `api` hold? | The JSON types alone. Those, with profiles and credentials | The latter, since the client needs all three. So reading and writing files of settings moved too |
| How do tests keep their own helpers? | An extension trait for each crate. A wrapper that derefs to `Edges` | The wrapper, which needs no import in each file. `DerefMut` defeats two-phase borrows, so one method is forwarded by hand |

**Harmless?** Sorting `ledger/` into folders left the digest of every simulated message and disk write unchanged, in 40 histories of each of five kinds. The crates moved before that digest existed, and rest on the tests.

**What is left.** The kit replaced four clusters in the test's process, two relays and six wait loops. The clusters in memory (`protocol/tests`, `fuzz`), those of separate processes (`cli/tests`, `lab/tests`) and the phone processes are still apart.
So are two relays, one of which must refuse a second connection, and one of which must never pass on a close.
