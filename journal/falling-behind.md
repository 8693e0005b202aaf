# An edge that falls behind

Closes what [retry-storm.md](retry-storm.md) and [last-check.md](last-check.md) left open. All figures are ours.

## It called its lists current

A list must reflect all that is five seconds old. An edge that had been paused or starved did not know that it lacked any of that. Worse, after a pause its links looked dead, so it took itself
for cut off, and answered at once. But an edge that really is cut off must serve.

**Options.** We reasoned about these, and built only the last.

- **Echo timestamps in hellos,** to bound the age of each neighbour's last word. A slow link, or one starved neighbour, would then stop twenty healthy edges from serving.
- **Catch up after each stall,** as a wiped edge does. That asks the most of the edges that have the least to spare.
- **Use only the edge's own evidence** (`edge/lag.rs`). It needs no new message.

An edge is *behind*, takes uploads, and sends a device elsewhere for its lists:

- for up to 3 s after a turn, or a message in its queue, was more than 1 s late;
- while it lacks edits that a peer, which it still hears, announced 2 s ago;
- in the 10 s after a start or such a delay, while its mates keep naming batches that it lacks.

It is never behind once three of its own rounds have passed in silence. `syncs_while_behind` counts the devices sent away.
A device that must go elsewhere is told at once, and no longer waits to be made safe first. While a wiped edge merges a whole state, the network's thread tells it.

**What it cannot tell.** That an edge further up the tree is starved, so that totals arrive late through a healthy neighbour. Or that a silent edge has accepted something.
A restarted edge also serves until it hears what it lacks. And if every edge is starved, no device gets a list.
(Since then [reports carry their age](bugs/stale-lists-called-current.md), and a restarted edge waits for its first hello.)

## Its memory had no useful bound

One edge had reached 760 MB. We found these by reading, and did not trace that run.

| | Before | Now |
|---|---|---|
| Replies built in one flush | One for each of 4,096 waiting syncs, charged only later, by another thread | 32 MB, charged before the next flush |
| Syncs that wait for other edges | 4,096, each with its connection | New connections wait at 384 |
| Replies being written | 128 MB | 48 MB |
| Messages out, and in | 128 and 32 MB | 48 and 16 MB |
| Recent slices, for each ledger | 24 MB | 12 MB |

The bound on replies was also too *tight*. Each was charged its whole length, though most of it is segments that others hold too. So 53 returns in flight made an edge refuse the next for a second,
and any short stall did that. A shared chunk is now charged once (`driver/replies.rs`). The backlog's ration is gone, since a flush now bounds its own replies.

`workloads/tails/overload-with-faults.toml` offers about 3,500 returns a second for 15 s, with a pause, a wipe and a partition. On a 32-core machine that ran nothing else, the largest edge took 276 MB
with replies held to 64 MB. With 48 MB, smaller waiting connections, and half as many refusals over TLS, it took 248. Both times every sync finished, within about 70 s, and no answer was wrong.
The bounds added together are still above 256 MB, and bodies of the HTTP API have 128 MB of their own.
