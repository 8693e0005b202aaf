# How a device fetches a pack

## The problem

A reply of 1.7 MB that was cut kept nothing, not even its receipt, so on a link that drops every few seconds a return never finished. With packs the
reply is small, and the bulk comes by `GET` from a cache, from the edge by plain HTTP, or from the edge over TLS. That leaves the library three
questions: whose fault a failed `GET` is, when to commit, and when a sync has had long enough.

## Whose fault is it?

A link that is down and a cache that is down look alike: the connection fails. If each failure moved on to the next source, then one outage of half a
second would run through all three and give the pack up. If each were retried, a dead cache would cost every download its retries. The rules in
`sync/packs.rs` use what the other sources do as evidence:

| What happened | What it shows | Next |
|---|---|---|
| A source answers, but with an error, a wrong part, or the whole pack for a range | The link works | The next source |
| The source that was sending breaks off | Probably the link | The same source, for up to 2 s after its last byte |
| A source that has sent nothing fails | Nothing yet | The next source, at once |
| All of them fail | It is the link, or the edge is dead | From the first again, until those 2 s are over; then another edge |
| A source sends a right part | Those before it failed by themselves | They are passed over for ten minutes |

- **Half a part is kept only for the source that sent it.** Otherwise a cache's wrong first half would make the edge's second half look like a lie,
  and the device would give up a good pack. A change of source so costs up to 64 KB.
- **An untrusted source has a floor of 16 KB/s,** since a cache that trickles is never silent. TLS has none, so a slower link still gets the pack.
- **A refused connection is not taken for a dead edge,** though that would save 2 s when it is one. A link that is down can refuse too.
- **A cache's certificate is not checked.** The device has only its cluster's CA, and trusts a cache over HTTPS no more than over HTTP. Those requests
  have a pool of connections of their own, so the token can never go down an unchecked one.

## When to commit

The store has no unsynced commit, and an install has about a hundred parts. We did not build the two obvious ways. A commit for each part makes a fast
link wait for the disk. A commit every so many milliseconds leaves whole parts uncommitted when the link stalls, which is just when an application is
likely to be killed. Instead a thread reads ahead, up to 256 KB, and each transaction takes all the parts that have arrived. That needs no timer.

## When has a sync had long enough?

An attempt that got further resets the backoff and the patience. It must really have got further, or a sync might never end: every attempt gets some
reply, and an application may write all the time. So only a part, a piece of at least 32 KB, or a step of an upload that takes several requests counts,
and not if the attempt then ends on something malformed, after which the download starts over.

## What packs do not cover

- **The tail follows the receipts,** and can be cut. TLS has vouched for the bytes that did arrive, so the device reads the head of a cut reply and keeps its receipts.
- **An edge may have no pack for a device,** as when it is new. After a cut reply the device asks for pieces of a thirty-second of the size. Only the
  request on the wire changes, so nothing that is staged is lost. Torn rounds still double the size, and the largest is not shrunk, so a download still
  ends however fast the view changes. The first reply that was cut was lost whole, until [a later fix](bugs/cut-reply-fetched-again.md). To start small always would cost every such download 30 round trips.

## What it comes to

Ninety real phones return after three days to three edges, over links of 1 to 10 Mbit/s and 40 to 200 ms. Half of the links drop every 3 s on average.
It is `mobile.toml`'s `first-returns` and `on-a-train` with 45 phones each and the default history, for 30 s. One run, with seed 4211, on a machine with a load of about 100.

| | Steady | Dropping |
|---|---|---|
| Finished | 45 | 45 |
| Bytes down, mean | 1,947,103 | 1,947,696 |
| Bytes up, mean | 10,538 | 11,714 |
| Batches sent again after their receipt | 0 | 0 |
| Wait over the link's own time, median (worst) | 1.14 (1.40) | 1.49 (2.59) |

The simulator played 1,300 histories of each of its eight kinds with packs, a faulty cache and links that drop, and none failed. In the first thousand of each, phones took
over 300,000 parts and refused over 80,000 wrong ones. The fuzz target `pack` tried 240,000 inputs, and found no crash. It cannot forge a part's hash, so it tests manifests and tails.

## The phone's memory is over its limit

`driftwood-lab phone`, one run each, with a load of 30 to 120. Sizes are firm, and times are not.

| | Memory, MB (at most 40) | On opening | Disk, MB (at most 20) | Return, CPU ms, median (worst) |
|---|---|---|---|---|
| f6d1824, before labels and packs | 38.2 | 32.4 | 17.5 | 190 (294) |
| With both, at first | 49.3 | 44.1 | 18.4 | 316 (526) |
| Labels share their rows; 256 KB is read ahead, not 1 MB | **42.5** | 39.1 | 18.6 | 257 (417) |

We first suspected packs, and the thread that reads ahead. But opening uses no network, and over two returns a phone whose edge served no packs took 42.3 MB, against 41.3
with them. Each [label](crossing-a-partition.md) had a row of its own, though few differ. What is left is, we think, the labels' derivations themselves, and 1.1 MB more code.
