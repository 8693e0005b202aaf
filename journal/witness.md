# The witness

## The problem

A replica must never give one stamp to two updates. A disk restored from a backup would do just that: it carries on from an
old sequence number, and the ledger drops the new updates as repeats. Taking a fresh writer at every launch is safe, but
each writer costs its ledger a mark for good. So a replica needs to know whether its disk holds its last commit.

The starting design gives the idea: keep the identity of the last commit where no backup reaches. It does not say what
happens between the commit and the witness. This entry is about those gaps.

## What we built

The witness is 16 random bytes in a file outside the folder, named for the folder's path, or [for an edge's seat](bugs/witness-of-a-former-folder.md). Each commit stores a fresh id,
and the id that the witness held. Then the witness takes the fresh id. Only then does `commit` return.

At open, the disk is vouched for if the witness equals either of its two ids. Opening then *writes* the witness: the head's
id if it vouched, and a random one if it did not.

| What happened | Disk | Witness | Verdict |
|---|---|---|---|
| A clean stop | N | N | vouched |
| A crash between the two writes | N, after N-1 | N-1 | vouched; the witness becomes N |
| That crash, a restart, then a restore | N-1 | N | not vouched |
| That crash, then a restore with no restart | N-1 | N-1 | vouched: nothing of N was acknowledged or sent |
| A restore from one commit ago | N-1 | N | not vouched |
| A copy at another path | N | none | not vouched |
| A reboot, with the witness on a tmpfs | N | none | not vouched |
| A commit that failed, but that the disk took | N, after N-1 | N-1 | as the crash, in the same process or the next |

## Options that we rejected

These were rejected by reasoning, before any code. Each has a test in `crates/store/tests/store/witness.rs` or beside the code.

- **Each commit names the commit before it.** This was our first rule, and it is wrong. Copy folder A to B, and let B commit
  many times. B's first commit names A's last. Restore a backup of that first commit at A's path, and A's witness vouches
  for it, though B's writer has gone far beyond. Now a commit names *the witness*, and a doubtful start draws a random one.
- **Opening only reads the witness.** After a crash the replica runs on N while the witness says N-1. It can send N's updates
  without committing again. A restore of N-1 would then be vouched for.
- **Ignoring a witness that cannot be written.** The old id would vouch for an old backup. We erase the witness instead, which
  needs no room, and the commit succeeds. If even that fails, the commit fails, and the store reads nothing until the
  witness can be written. The write is then on disk though its caller saw an error, as after any failed fsync. Only this last case is tested.
- **Locking only the folder.** Move an open folder away and put a copy in its place: both would be vouched for. So the witness's
  file is locked too.

A doubtful disk stays doubtful until a commit that writes something. That commit must hold the replica's answer to the
doubt. The device makes sure of this by writing its record in every commit.

## How it is checked

A property test plays random commits, crashes between the two writes, backups, restores and moves between two paths. No
sequence number may be sent for two different writes. Another test kills a real device process 20 times while it writes and syncs:
it keeps every acknowledged write, and one writer.

## What it costs

Ours, from `cargo run --release -p driftwood --example write_cost`: medians of 3,000 turns, three runs, on a machine that
was busy with builds.

| | Time | Against a bare commit |
|---|---|---|
| A bare SQLite commit | 233 to 238 µs | 1 |
| A device's write, witness on a tmpfs | 261 to 277 µs | 1.11 to 1.16 |
| The same, witness on the disk | 435 to 463 µs | 1.86 to 1.95 |

A witness that outlives a reboot must be synced, so a phone paid a second fsync. That missed the aim of 1.5.

## One fsync: the provisional witness

The starting design asks for the witness only before anything *leaves* the replica. We thought through four ways to use that, and built the last.

- **Write it only before a sync.** Wrong, because a backup is also a way to leave. Back up at commit 1 and at commit 5, with no sync. Restore
  the first: the witness vouches, and the phone writes a new update 2. Restore the second on another phone: it sends the old update 2. One is lost.
- **Write it at each commit, and sync it only before a sync.** The same history, but it now needs a power cut to bring the old witness back.
  That is rare, but it breaks the invariant.
- **Sync both files at once, from two threads.** Safe, but a kill between the two would cost a writer, and phones kill their apps often.
- **Write it at each commit, masked with the id of the system's boot, and sync only the first.** Within one boot the kernel's cache is never stale, so
  nothing changes. After a power cut the file holds *some* masked id, since the first was synced, and none of those vouches for anything. The
  invariant stands as it was. Any other commit, a close or an open writes a plain id, and syncs it.

Only a device's writes are provisional. The price is a new writer if the system restarts while the witness is provisional: one mark, at most once a
reboot. The simulator already erases a phone's witness at every power loss, so its model holds. Where the system gives no boot id (anything but
Linux and Android, for now), a write still takes two fsyncs. Tests beside the code play each file that a power cut could leave, with a made-up boot
id; we have not cut a real machine's power. [phone.md](phone.md) has the times.

The first history above also shows a narrow hole that was there before: a crash between the two writes, a backup from each side of that commit, and
both restored. It needs all three, loses an update without doubling any, and is reported as a fork. We found it by reasoning, and left it as a stated stop:
the older backup cannot be told from a crash just *before* the commit, so closing the hole would cost a writer, or an edge a catch-up, for most kills.

## An edge's witness, on a second volume

Both shipped deployments kept the witness in memory. So an edge that rebooted while cut off refused reads, updates and deletes, though its disk was current.
They now give it a volume of its own. The unit does not start unless that is a mount point, since a plain folder would be in every image of the machine.

The order was already right for a power cut: the database is synced, then the witness, and only then does anything leave. A cut between the two is the
second row of the table above. One thing was missing: a new witness's *name* was not synced, so the first power cut could erase it. We found that by
reading, and the lab cannot check it, since it counts making a file as synced.

The second fsync is paid once for each group of writes. A saved write over HTTP, one at a time, at two edges in turn, 500 each a run. The witness shared the data's
virtual disk, and the machine had a load of 31 on 32 cores:

| Run | Witness in memory: median, p90 | On the disk |
|---|---|---|
| 1 | 2.1 ms, 3.4 ms | 2.4 ms, 3.8 ms |
| 2 | 3.2 ms, 6.8 ms | 4.6 ms, 9.9 ms |
| 3 | 3.5 ms, 7.3 ms | 5.2 ms, 10.5 ms |

The lab's benchmarks still keep witnesses in memory, so their times lack this. We saw two ways to save it, and took neither. A provisional witness means
nothing after a power cut under load, which is the case that we want. Syncing both files at once can leave the witness one commit ahead, and that is just how a
disk from one commit ago looks.

`serve` still defaults to memory. It cannot know which disk no snapshot reaches, and a wrong guess loses writes, while memory only costs a wait. When a
cluster spans machines, it refuses a witness in memory, and warns of one on the data's volume. `cluster up` keeps the default, as its edges reboot together.

The lab's `power_loss` still erases the witness. The new `reboot` keeps it, less its unsynced writes, and the audit allows no `catching_up` after that.

## What it cannot do

A clone of the whole machine takes the witness along. The two then share a writer. The ledger counts each stamp once, so updates
are lost but not doubled. A running hash shows the fork in the next receipt; the device reports it, and takes a fresh writer.
