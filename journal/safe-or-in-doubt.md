# Safe, or in doubt

**Overturned in part:** writes now [count in any order](whole-writes.md), so gaps are neither claimed nor filled.

**Changes** [witness.md](witness.md) and [sealing.md](sealing.md), which left two kinds of uncounted update as stops. The counts of histories are ours.

## The problem

A keeper answers for a stamp: "my mark is past it". That was taken for "it is counted", and is not so in two cases.

- A phone is cloned with its witness. The original has five updates counted, and the clone hands over five others under the same stamps. Its status showed a fork, and its sync said "safe".
- A ledger loses what it had folded, and moves a writer's mark past the gap. A backup of the phone then brings those updates. Unless the ledger was sealed, it heard "safe".

Both were written down as stops. But in both, the answer that the phone needed was in the receipt, or on the keeper's disk.

## Count them, or doubt them

We would rather count them. Each way fails by argument, so none was built.

1. **The clone stamps its updates anew.** A hash shows that two sequences differ, and not where. What they share would count twice. So would what the keeper took above its mark, if that reply was lost.
2. **The keeper counts skipped updates under a second writer.** A backup may reach one keeper just before the filler does. That one has then counted them already.

So they are in doubt. They are still handed over, and whatever lies above the mark counts.

## Which are in doubt

**After a fork.** All that the phone had not yet let go of would be simplest. But the original meets the fork too, and would take back updates that are counted. So a stream remembers how far it is *verified*:
safe, and matched by a keeper's hash. What lies above that is in doubt. It costs the phone's record one number, and the ledger nothing.

Three more histories hid a fork, and each has a test in `forks.rs`.

- The phone had moved home, which closed its stream. A mark beyond a closed stream is normal, since a backup's original writes on. A move now leaves the stream open, and only writes elsewhere.
- The keeper had counted this phone's updates, but its mate, whose answer made them safe, the clone's. The keeper now compares the two marks. If they differ at one place, it notes that, as for a gap. If the mate's is further, the receipt has it, and the phone compares.
- Two carriers had called the updates safe, with no keeper in reach. The first keeper's answer takes that back.

**After a gap.** A sealed ledger already noted where a gap ends, under a second mark. Now every ledger does. That is 28 bytes more for a writer that has lost updates, and nothing for any other.
The note used to be made beside the filler, as a batch of its own, so a mate could have one without the other. Now each keeper makes it as it takes the filler.
It does not say where the gap begins, so a backup may doubt some updates from before it. A third mark would say, and would spare only a phone that is restored after its ledger was.

## A ledger that is lost before it has published

It cannot be told from a new one, and needs no seal: phones send again what they hold, and [claim the gap](sealing.md#a-loss-that-nobody-has-heard-of) for the rest. Going through who may still write to it found three faults.

- **The backup above.**
- **An edge that keeps no ledger yet** goes on with its own writer, whose earlier adds were lost. It called the next add safe, behind a gap that nobody would claim. It now says "saved", and the add [claims the gap](#a-claim-is-part-of-its-batch).
- **An old disk turns up after the others have counted on.** Each side has folded what the other lacks, so the old one waits for its mates for good. A seal settles that, but the command waited for the same thing, even with `--anyway`. It no longer does.

The command also refused a ledger "with 0 writers" as having a copy. A keeper that has counted nothing has nothing to give up, so that needs no `--anyway` now.

## A claim is part of its batch

At first a carrier claimed a gap when a keeper's answer showed one, and repeated that from memory. An edge's own add has no phone to claim again, so it stayed behind the gap for good in three cases:
the carrier restarted, or no keeper had answered by the time the client was, or a stand-in brought the batch after the carrier's disk was lost.

Storing the carrier's flag would mend only the first. Taking every early batch for a claim would skip updates that a phone still holds. So the batch itself says that its writer has nothing before it,
in a spare bit of its stored header, and a keeper looks through its early batches once a second. The carrier's message is gone. A gap now has to last a second before it costs a roll call.

## A clone at a sealed ledger

A sealed book used each mark's hash to count the writer's doubts, so it noticed no clone. We meant to add a second mark, with a hash of what is counted after the seal. That would miss the clone
whose stamps are in the summary, which the ledger takes to be counted already. And every list of writers would have to tell the two kinds of mark apart.

So a sealed book's marks are now like any other's, and it counts doubts in a map beside them. A summary has each mark's hash, which is 4 bytes more for a writer. The receipt has that mark, and the phone compares it as it does a keeper's.
A seal leaves the phone's stream open, as a move does. A book that version 2 had sealed has no hashes, so there a mark takes the hash of the next batch that is counted.

## What stays

- **A clone that has since started without its witness, and whose twin has written further.** The keeper has one hash, from beyond the end of this phone's stream. A plain backup sees the very same, and all its updates are counted.
  Doubting both would put every restored phone in doubt. Telling them apart takes a hash for each update, for good.
- **Twins at different keepers.** Each may hear "safe" before the keepers have compared, and is told otherwise only if it still holds the updates at its next sync. Only a vote on each batch could prevent that.

## How it is checked

The simulator fails if a phone calls an update safe on a receipt whose hash is not its own, or one that is skipped and on no edge. It also fails if a phone doubts an update with no seal, clone or gap to explain it.
A clone's doubt excuses nothing: the update must still count, unless its stamp is really shared. Nine planted bugs undo the rules above.
