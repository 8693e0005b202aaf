# Packs and a tail

**Overturns** the choice in [shared-segments](shared-segments.md) for large downloads. Segments then went altogether: a small download, a tail, and whatever has no pack are built for each phone.

**Partly overturned:** [wiped edges now make packs, and tails are kept](cheaper-replies.md), and [a phone keeps payloads](fewer-bytes.md).

## The problem

A return was one reply of 1.8 MB, cut for one cursor and encrypted for one connection. A review measured what that does on real links.

- A phone at 2 Mbit/s holds its reply for seven seconds, and an edge had room for about 128. It refused a third of 200 returns a second, at 24% of its core.
- A reply that was cut kept nothing, and its receipt was lost with it.
- No cache could help, and encrypting and writing the reply was half of a return's CPU.

## The design

The reply names a *pack*, which many phones share, and has the *tail*: what has changed since the pack was made. Three choices follow.

**A pack goes from one checkpoint to now.** Phones do not share cursors, so each is rounded down to the last *checkpoint* that it covers. Sending too much is harmless, since everything merges.
Checkpoints are thinned in proportion to their age, which trades bytes against the number of packs. For 120 phones that left between 60 and 84 hours ago, each at its own point:

| Largest gap, as a share of its age | Packs | Bytes, against 1,809,197 for a reply of the phone's own | Checkpoints, and their disk |
|---|---|---|---|
| 1/8 | 5 | +4.6% | 57, 48 KB |
| **1/32** | **16** | **+1.0%** | **154, 65 KB** |
| 1/96 | 49 | -0.1% | 310, 90 KB |

A pack can be smaller than an exact reply, because all its rows are packed into bits, and a reply packs only whole segments. We kept 1/32. At 1/96 an edge would make, store and have cached three times as many packs, to save 1%.

Two other shapes were weighed only on paper, on the review's figures. A chain of hourly differences sent 40% more, as it carries rows that have died since. One pack of the whole list, with ranges, would need hundreds of ranges a phone, which caches serve badly.

**A part is an ordinary piece.** A long download already went in rounds, by hash buckets that all edges share, and a round whose pieces came from two states was already mended by the next. So a pack is just such a round, cut
into parts of 64 KB, and its tail is the next round. The phone stages each part as it comes. After a cut it can go on by range, or from the same bucket in another edge's pack, or with no pack at all. None of that needed new logic on the phone.
The one addition is that a round from a pack is never shown without its tail.

So we thought. A round also kept the position of its first piece, since no later piece could be older. With packs one can, when a download begins without a pack and goes on with one. The edge then left out the rows that were born in between,
and the phone lacked them for good. Real phones showed it in `mobile.toml`. A round now keeps its earliest position.
Cutting downloads in the simulator also found an older fault, in one of 11,500 histories of upgrades. A round that was resumed later, with no edit in between, was shown with the counts from before the cut, and called current.
A round during which any bound has changed is now followed by another.

The other way was for all edges to make the same bytes, so that any could serve any pack. But edges take edits in different orders, and would have to agree on each checkpoint and each refresh.

**Checkpoints are on disk.** A third of a return is payloads of old campaigns that have come back into the list. An edge knew which those were only for its own run, so after a restart every phone asked for them by name, and no two asked alike.
Now each checkpoint has the names of the payloads that came or left before the next. Going back through them gives the payloads that a phone of that time lacks. They are written with the edit that moves them, so a crash loses none.
A checkpoint can only cost bytes: rows are chosen by the frontier alone, and the phone still asks for any payload that it lacks.

## Secrecy

A pack is encrypted once, with ChaCha20, under a key that is derived from its content and the edge's run. The manifest has that key and the BLAKE3 hash of each part, and comes over TLS. An authenticated cipher would not do in place of the hashes,
since every phone has the key. A pack's name is a hash of those hashes, so a GET needs no token. [serving-packs](serving-packs.md) compares plain HTTP with TLS.

## Bounds

A pack is made again when its tail is a 24th of its size. A hostile phone could ask from every checkpoint in turn, so the core makes at most 2.5 MB of packs a second, after a burst of 64 MB. Beyond that it sends a longer tail, or an ordinary reply.
The shell keeps the newest 192 MB, and the core names only packs in the newer half. So neither has to tell the other what it has dropped, and a slow phone has at least 12 s, and as a rule many minutes, before its pack goes.

## What is weak

- A new or wiped edge has no old checkpoints, and sends ordinary replies to phones from before its start. Fetching them from a mate [held up catching up](bugs/checkpoints-delay-catching-up.md).
- A pack is made on the core's thread. That took 39 ms, half of it in set differences that a hash map has since replaced. The first returns after a start make about 16 packs, and others wait meanwhile.
- A pack keeps a removed row until it is made again. The tail removes it before anything shows, but the phone has had its bytes.
- A phone does not keep the payloads of rows that have left, so its fourth return is as large as its first.
