# A full disk costs one rebuild

The core changes its memory before the commit. When a commit fails, memory is ahead of the disk, and the core must be opened again. Three
things make the plain loop (fail, reopen, carry on) wrong.

- The next request, or the next message from a mate, fails again. The edge would spend its one core on rebuilding.
- Opening writes too, and after a failed write the store reads nothing. So an edge could not even open on a full disk.
- Any commit makes the witness vouch for the disk. A probe that merely tested for room would make a restored disk look current.

We considered undoing the core's changes in place, which needs an undo log in every part of it, for a rare case. And we considered exiting,
which stops the reads, and leaves the supervisor in the same loop.

So the core always opens on a **frozen** disk, which reads from the store and holds writes in memory. During an outage the core takes no
writes, merges no messages, and says nothing of its state. So its reads show what is on disk, and other edges see it as silent. Twice a
second the shell tries to commit the held writes together with 512 KB of ballast. When that works, the same core carries on.

A disk may have room for the ballast and not for the work. Each outage that soon follows another lasts twice as long, up to 8 s, which bounds the rebuilds.

Syncs that only download are refused too. The edge hears no edits, so a phone does better at another.

Tried on a 12 MB tmpfs: 66 writes of 45 KB were saved, the next 64 got 507, and one commit had failed. We then filled the last bytes, killed
the edge and started it again. It showed the same digests, and it took writes again within 3 s of our deleting a file.

## Knowing that it is behind

At first the core heard nothing at all in an outage, and so served ever older reads while its mates took writes. We thought of three cures.

- **Refuse every read.** But an edge that has missed nothing is right, and a cluster of one would be down for want of room.
- **Compare the digests in the hellos.** They show that two edges differ and not which is behind, and the digest of totals is left out while they change.
- **Put two numbers that only grow in each hello:** the count of edits, and the sum of all totals. We built this (`edge/outage.rs`).

A greater number proves that the peer has something more. Our first sketch stopped there, and was wrong for an edge that had been cut off before its disk filled: its own
unsent writes hid as many of the others'. So lone edits are not counted, and a peer whose numbers rise without reaching this edge's is ahead too. That can be wrong in the safe
direction, while the edge's own last writes are still spreading. One case stays unknown: the edge has more unsent *counts* than all that the others took before it first heard
them, and they take nothing more.

The edge asks its mates for hellos, since nobody needs a link to an edge that keeps no ledger. What it has learned is handed to the next core after a relapse, and is dropped once
the edge has caught up. The simulator used to kill an edge on a full disk. It now freezes the disk as the server does, and checks that the edge knows within 2.5 s.

## What remains

One cost remains: a single write that is too large for the room left stops all writes for half a second.
