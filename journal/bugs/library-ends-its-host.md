# The library killed a game as it exited, lost a change, or stopped syncing in silence

Four failures at the border with the host.

- **A write from a C `atexit` handler panicked,** and could abort. A thread's own variables are gone by then, and both the random generator and the last error's message were such. The
  store now asks the system for random numbers, and the message has a fallback. Case `c_write_at_exit_panics`.
- **Python aborted at exit** when the sync thread woke a waiting task, since an interpreter that is shutting down ends that thread from inside Rust's frames.
  Case `python_aborts_at_exit`.
- **A cancelled wait in Python lost a change,** which the library's future had taken a turn before Python collected it. Case `cancelled_wait_drops_changes`. One fix serves both: Python's `async for` now polls,
  so Rust never calls into Python. An `atexit` hook that closed devices would have refused the writes of later hooks. Kotlin's flow drops its listener when it is cancelled, and is unchanged.
- **A panic in a sync ended the sync thread,** as when rustls met a clock before 1970. It now ends only that sync, as `Internal`, and such a clock is reported as what it is. Certificates are now valid from 1970, not 1975, so a phone
  whose clock has fallen back syncs, once its edges have new ones. Cases `wrong_clock_stops_syncing` and `clock_in_1970_looks_offline`; `a_panic_ends_only_its_own_sync`.

**Cost.** A waiting Python task wakes 50 times a second, and hears of an event up to 20 ms late.
