# A forked child wrote to its parent's folder, or unlocked it by exiting

**How it showed.** Twenty writes were called saved, and ten were counted.

**Cause.** A child inherits the open store and its lock. Both processes gave out the same stamps. And a child that only exited closed the store, which unlocked the folder for both.

**Fix.** A device notes its process id. In any other process every call fails before it takes a lock, and dropping the device leaves the store open and untouched.
The child cannot open that folder anew either, since it has inherited what SQLite knew of it. The store takes its random numbers from the system, and not from a generator that a fork copies.

**Tests.** The cases `fork_loses_saved_writes`, `forked_child_waits_for_a_sync` and `exit_of_a_child_unlocks_the_folder`.

**Cost.** A `getpid` for each call. If the parent is killed, the folder stays locked until its child has ended too.
