# JavaScript: one sync loop, and a device in a browser

## The problem

Tried as a new user would, the largest gap was that HTML5 games could not show ads offline. A trial had shown that the three cores compile to WebAssembly. It had no failover, backoff or packs, since those were
blocking code in the native library, and it took a new writer at each load of the page.

## The sync loop

| Option | |
|---|---|
| A second loop in TypeScript | Each of its special cases was paid for by a fault case. A copy would drift. |
| A state machine, with `handle_*` and `poll_*` | Like the other cores, but every loop and early return becomes a state by hand, in code that a dozen fault cases pin down. |
| **`async` functions over a `Shell` trait** | The compiler writes that state machine, and the code stays line for line as it was. A shell that blocks polls once. |

The library's 89 tests and the 14 fault cases nearest to the loop kept their verdicts at the first run. One thing changed: a failed request for the list of edges now also makes the device look the edge's name up again, and counts as a timeout if it was one.

The simulator drives the loop in two scripts (`sim/src/scripts/sync_loop.rs`), under its usual judges. Its random histories still drive sessions themselves: they choose edges at random on purpose, and to replace that would change what every seed plays.
The load tool's phones share only `Failover` and `Backoff`, as before.

The error type moved too, generic in the disk's error. The first version had an error of the loop's own, with three messages and a conversion repeated; reads and tokens would have repeated six more.

## The boundary

Node and the browser take the same calls as JSON, and answer with JSON and packed values. So there is one `Device` class, and one `Host` that begins syncs and waits.
Node uses napi-rs. The browser does not use wasm-bindgen: the boundary is three exports and six imports, and the generator would be one more tool whose version must match, built in every CI run.

## Tabs

| Option | |
|---|---|
| A leader tab, by a Web Lock | A frozen leader must be detected and fenced, and forwarded writes need exactly-once delivery of their own. A long merge looks like a freeze. |
| A replica in each tab, and compare-and-set | Correct with no leader. But each alternation between tabs loads the whole device again. |
| A shared worker | No tab can hold it up. Some browsers lack it, and two builds of a page get two. |
| **A shared worker, over compare-and-set** | The usual case is fast, and the rest is slow but right. |

Compare-and-set alone can starve: a worker that needs 300 ms to load loses to one that writes every 10 ms. So workers queue on a Web Lock, which is stolen after 5 s. A session must not outlive another worker's sync, or an eviction. So each sync stores
a random name, and starts again if that has changed. That costs a commit for each sync.

## No witness

A copy of a profile has everything that a page can store. A new writer at each load is safe, but costs a mark each time. So the storage is believed, and a copy is found out by the hashes in its marks.
That alone missed a copy that made the very same writes, and called them safe. So each load calls `suspect_rollback`, which tags the first write at random.

## Localhost

Chromium refuses the cluster's CA, and installing one is what a first try must not need. A proxy inside `cluster up` would have needed ports of its own, and hidden CORS and failover. So an edge under `--local-pages` hands a plain connection
to a second router if it comes from its own machine and names a local origin. That router has only a device's routes.

## Size

The aim was 800 KB compressed. It is missed.

| Module | Raw, KB | gzip | Brotli |
|---|---|---|---|
| **The profile `small`** | 3,803 | 1,394 | 1,004 |
| That, after `wasm-opt -Oz` | 3,367 | 1,350 | 1,004 |
| `opt-level = "z"` for the cores too | 3,412 | 1,264 | 916 |

No one part is to blame. In the last, each gzipped by itself: `flow` 193 KB, `protocol` 207, sqlparser 217, instances of `BTreeMap` and of sorting 126, data 91, the engine 52, the sync loop 44.
A device compiles each new SQL file that an edge sends it, so the compiler cannot be left out. Neither flag reaches the aim, so neither is used.

## Speed

Nine rounds on a machine that ran nothing else; [the manual](../docs/building/javascript.md#size-and-speed) has the ranges. Nothing has been profiled or tuned.

| Aim | Chromium, median | Firefox, median | |
|---|---|---|---|
| A return within twice the native time, which is 67 ms | 215 ms | 218 ms | Missed: 3.2 times |
| Opening 40,000 rows within 300 ms | 440 ms | 318 ms | Missed |
| No task of over 50 ms on the page's thread | 31 ms at most | 23 ms at most | Met |

To try first: the module is compiled before IndexedDB is read, and not beside it; stored bytes are copied four times on their way into it; and it is built without SIMD.

## Wrong guesses

- `wasm-opt` would help. It gains nothing after Brotli.
- Only `cargo xtask sdk` calls `bundle`. The fault cases do too, and none could start until its arguments were as before.
- A quota error leaves IndexedDB as it was. In Firefox the next read-write transaction may put nothing, since it is used to free space. The exception also reached the page as the shared worker's `error`, which was taken for a failure to start.
