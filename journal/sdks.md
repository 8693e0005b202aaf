# SDKs: events are fetched, never called back

## The problem

Games are written in Kotlin, Swift, C#, C++ and Python, and each has its own rules about threads. Unity's objects belong to one thread, and IL2CPP
can call back only into static methods marked for it. Python must not be entered while it shuts down. The Rust library calls `on_sync` on its own thread, and
`sync` blocks. All figures here are ours.

## What we chose

One native library, `sdk/library`, with UniFFI's interface and a C one over the same objects. **It runs no application's code.** A listener and a sync's watch can
each be polled, and for UniFFI awaited. Kotlin makes `Flow`s of that, Python iterators, and C# a `Pump()`. We weighed the others without building them:

- **Callbacks from the sync thread.** Every wrapper would need a queue of its own, to reach the game's thread. The library has those queues already, with bounds.
- **A blocking `sync`, on each language's thread pool.** A game that asks each frame while offline would hold 1,800 threads. Now syncs are numbered as they begin, a request
  waits for the next number, and only the latest outcome is kept.
- **JSON through the C interface.** Less code, but a list of 6.5 MB would be encoded and parsed. C reads rows in place.

The witness's folder has no default in the SDKs. The Rust default suits Linux, and on a phone a wrong guess would lose impressions silently.

## What the library lacked

- **A way to close.** The folder was unlocked when the last clone was dropped, and dropping the sync thread waited for its request. So closing could block on the network, or
  leave the folder locked for the next open. `Device::close` now takes the store away, and the thread finds that out.
- **A poll that cannot wait.** A download is merged under the device's lock. `try_next` gives up rather than cost a frame.
- **File locks on Android.** Rust 1.95's `File::try_lock` is "not supported" there, so no folder could have been opened. We found that by reading its source, and now call `flock`.
  Nothing has run on Android, so there may be more of the kind.

## Size

| Stripped, x86-64 | MB |
|---|---|
| Optimised for speed | 8.40 |
| For size, but for the lattices; SQLite without search, R-trees and JSON | 6.49 |
| With link-time optimisation | 4.94 |

The first two asked for link-time optimisation too. Cargo skips it, without a word, for a package that is also a Rust library, so `cargo xtask sdk` asks for the one kind.
The largest part is `sqlparser`, whose query parser reaches most statements that we refuse. Aborting on a panic would save more, and we did not: a bug in an ad library should not end the game.

## A wrong guess

The C test once hung, with a list that never came. We suspected a lost wake-up. It had loaded an older library from cargo's `LD_LIBRARY_PATH`, whose requests the edges could not read.
