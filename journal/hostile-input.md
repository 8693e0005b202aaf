# Hostile input

[docs/security.md](../docs/operating/security.md) says where things stand. This says how they came to. All figures are ours, from a busy machine.
Most of these bugs were found by reading, and not by the fuzzer. Each has a test that is named for it.

## A phone could repeat its maximum without end

**How it showed.** The SQL file's limits were checked for each batch. One request holds 16 batches, and nothing counted requests. Each new nonce
left a mark on three keepers for ever, and each batch behind a gap was kept whole for ever. `/v1/write/prepare` made a new writer each time too.

**The trouble.** An edge cannot tell such a phone from an honest one that resends a month of writes. Dropping an honest batch blocks its writer for good.

- *A quota for each subject, replicated.* Exact, but it is an entry for each device on every edge, which the design forbids.
- *Refuse batches behind a gap.* Honest ones occur whenever a keeper is behind, and are what makes them safe.
- *A token bucket for each kind of cost.* Four numbers for each subject, and a full allowance may not fit in a bucket.
- *One debt, in time.* Everything has a price in milliseconds. A subject within its credit is let in whatever the price.

We chose the last, in `clients/pace.rs`, and built none of the others. The prices are judgement, not measurement. In the tests a phone is stopped
after at most 11 full allowances, 640 writers or 64 gapped batches, and an honest phone syncs meanwhile.

That bounded each edge alone. [One account for the whole cluster](bugs/keys-at-every-edge.md) came later.

Three details matter. Only the updates above the writer's mark are charged, or a phone that must keep resending to a cut-off edge would be delayed.
Only keys that are new to the edge are charged, or a small `max_keys` would punish a phone for using the same three. And a carrier cannot see a gap,
so it charges when the keeper answers. When the table of debts is full, the half that owes least is forgiven. A fixed array by hash would have let one phone slow another.

## A phone could put a key in a set for ever

A causal-length set keeps the greatest length, and odd means present. Nobody can beat `u64::MAX`. A fixed ceiling only moves the problem to the ceiling.
An honest device offers a length that some edge had, plus its own writes. So an edge now delays a length that is more than 2^24 above the one that it knows.
An edge that is behind will catch up. To use up 64 bits takes 2^40 batches, one after another.

## Idle connections locked everybody out

At 4,096 connections the edge stopped accepting, and an idle one was kept for up to 30 s. The port for other edges had the same hole at about 260, with no certificate needed.
We thought of a list of connections by age. It is simpler for a full door to say so, and for each connection to decide whether it is of use (`door.rs`).
Each gets a second's grace, or a storm of honest phones would evict each other's handshakes. With the eviction taken out, its three tests fail.

One token could also take all 128 MB of buffers, with 32 slow uploads, or with one request for the same view 16 times. A request now names each view once, and
a subject holds at most 8 connections. We count connections and not requests, because a reply outlives its handler.

## Decoders that expand

Nothing is decompressed, and runs of dots are never expanded. But two bytes of a cursor become an entry in a tree, so 4 MB were two million entries, held while the request waited.
Cursors now have 1 MB, checked before they are decoded.

## Edges believed any total

A total only rises, so one impossible number would spread to every edge and stay. A count above `i64::MAX`, or a flag above 1, is now dropped. That is all that can be checked: a plausible lie from an edge is believed.

## Wrong answers that their authors reported

**The client forgot read tokens.** It kept eight that it could not join, never let go of one, and forgot the oldest at the ninth. Failing at the ninth would have
stopped every long-lived client in the end. So an edge now joins any two tokens, and a read first joins all that were set aside. Beyond 64 unjoined, reads fail.
This also removed the client's guessing of what each write's token stood for.

**A stream could restart from an older snapshot** at another edge. Each event's id now ends in a read token, so a browser that resumes gets the promise too.
The price is that of all tokens: a stream of a view over counts fails, rather than go back, if its edge dies while counts are moving.

**A damaged key read as absent** until the next start. Checking the whole table on each miss would be far too slow. But a binary search that one wrong key leads astray
must end beside that key: every later comparison is right, and pushes it back towards the wrong one. So a miss checks its two neighbours, at the cost of two more seeks.
A neighbour's value may be megabytes, so the row number of a large value now carries 20 bits of its key's hash. The test damages each of 120 keys in turn, and fails without the check.

**A refused upload blocked downloads,** because they share a request. The device now asks again without its uploads, and then reports the refusal.

## Fuzzing

Each target drives the real code behind its decoder, with overflow checks on. After hostile syncs, four real edges must agree and serve an honest phone.
After a hostile catalog, incremental views must match rebuilt ones. SQL that compiles is run. One program holds all the targets, so the workspace compiles and tests all but five lines of it.

It found two bugs, both within 90 s:

- After a byte order mark, an SQL error's span was three bytes early, and could split a character. The mark was stripped, and is now blanked.
- A stored edit at position `u64::MAX` overflowed the log's counter. It is now reported as damage.

Then each target ran for ten minutes, twice: before and after the formats of batches and ledgers changed. All 14 ran at once, under `nice`, with a load above 100. None took more than 116 MB.

| Target | Inputs, first run | Second run |
|---|--:|--:|
| `bearer-token` | 2,161,426 | 3,975,826 |
| `catalog` | 380,448 | 661,183 |
| `device-disk` | 291,197 | 507,605 |
| `edge-disk` | 199,230 | 395,439 |
| `edge-message` | 166,343 | 271,364 |
| `http` | 108,218 | failed at 123,819 |
| `lattice` | 546,376 | 700,122 |
| `link` | 96,912 | 167,869 |
| `read-token` | 1,187,486 | 2,096,875 |
| `sql` | 517,056 | 917,547 |
| `stamp` | 497,783 | 941,463 |
| `sync-reply` | 210,634 | 451,782 |
| `sync-request` | 513,224 | 848,039 |
| `view-state` | 967,393 | 1,692,209 |

The one failure was a connection that closed without a reply. Its input alone does not repeat it, so the cause is our reading: an edge that refuses a request without reading
its body ends the connection, and did not say so, and the next request raced the close. Such refusals now say `Connection: close`. That target has not had ten minutes since.
The format of pieces changed after both runs, and its three targets have had only 150 s each on it, without a crash.

[A third run](last-check.md) gave every target ten minutes on the final formats, and `catalog` failed after three. It had forged a table in which one dot names both a row
and another row's cell. Burying the cell left the row alive, until a restart rebuilt the table without it. Only an edge can send such a table. A merge now follows
each burial, and removes whatever rests on that dot.

The golden files are the fuzzer's seeds, recorded from one story on four edges and a phone. Comparing bytes also fails when only the behaviour of gossip changes.
We accepted that, because decoding old bytes alone would miss two fields that had changed places. The story makes 11 of the 14 kinds of message.

Schemathesis found no crash. It found that the document called each event of a stream a string, and allowed a write with no operations. It also found that
`8065.0` is refused where an integer is expected, which JSON Schema allows. We kept that: nothing is coerced. It now passes 5,832 cases, but nearly all its writes are refused,
since the document cannot know the columns. The `http` target reaches those.
