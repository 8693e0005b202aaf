# Messages that can grow

Internal structs were the wire format, in postcard, which has no field tags. Every change to one raised the protocol's version and locked out every shipped game.

## Options

Only the first was built. The others lost on paper.

| Option | Why, or why not |
|---|---|
| **Protocol Buffers, through prost and protox** | A schema apart from the code, which a test can compare with a released one. No `protoc` to install. |
| postcard, with a translator for each version | Smallest, but translators pile up, and an old game still cannot read a new reply. |
| CBOR or MessagePack through serde | No schema to freeze, and internal structs stay the contract. |
| FlatBuffers, Cap'n Proto | Reading in place gains little when the bulk is opaque already. |

## What it costs

The golden files' story, in bytes. Its phone holds ten tiny relations, which is the worst case for tags.

| | postcard | Protocol Buffers |
|---|---|---|
| Requests of an install; of a return | 341; 1,032 | 323; 1,154 |
| Replies to those | 3,526; 1,966 | 3,552; 1,980 |
| Replies with packs, in parts of 100 bytes | 6,029; 3,276 | 6,216; 3,380 |
| Encoding the return's first request, µs, three runs | 2.4, 2.5, 2.2 | 4.2, 4.2, 3.8 |
| Decoding it, µs | 4.7, 5.7, 4.4 | 6.7, 7.4, 5.9 |

Times are from a debug build on a busy machine, taken alternately, with postcard on a tuple of the same fields. So an edge pays about 2 µs more a request. Replies were not timed.

## Decisions

- **The bulk follows the reply's message.** As `bytes` fields, prost would copy it, and could not read a reply that was cut.
- **Count before decoding.** Two million empty downloads fit in 4 MB, and would decode to hundreds. prost has no limit for that. The build script makes a table of what each field holds, and one pass counts against it.
  Wanted values were first a message for each actor, which would have forced that limit up to tens of thousands. They are flat arrays now, as dot sets are.
- **Uploads are still copied.** As a slice, a small batch would pin its whole request, unknown fields included.
- **Good news is stated.** Sent as they were, `may_be_stale` and `lacks_own_updates` would read as current when absent.
- **A piece's header stays postcard.** Devices store pieces as they came, so it is part of `FEATURE_PIECES_V1`. Refusals were JSON already, and stay so.
- **A later SQL file.** Dropping the statements that do not parse is not enough: one new column type drops its table, and then the game's view. So the game's own declaration stands in.
  That is safe because an edge serves only editions whose hash it has. The whole file is kept, and read again at each start, so an updated game understands more of it.
- **The holes in a resumed reply are a message,** of two flat arrays. A message for each hole would be about twice as long, and the list must arrive whole over a link that drops.

## Counting devices

The first version counted requests since the edge started. That never falls to zero, and one hostile device could take all 32 labels. Only the first option below was built in its place.

| Option | Why, or why not |
|---|---|
| **A HyperLogLog for each version and hour** | 1 KB each, and under 1 MB in all. Edges' sketches merge, so a roaming phone counts once. The last device of a version still shows. |
| A set of subjects | Exact, but memory grows with the phones. |
| A sample of the subjects with the lowest hashes | Nobody could hold two labels, but a rare version would read as gone, which is the one question that matters. |

The costs: a status has 1.4 KB for each version, a restart forgets the day, and a phone that updates counts under both versions for a day.

## Trying the freeze

A release was frozen, the code was changed by hand, and both were then undone.

| Change | The tests |
|---|---|
| New fields in a reply and in a pack's part, and a new encoding of pieces behind a new feature | pass |
| The same encoding, sent to every device | fail |
| A device that reads only the new encoding | fail |
| `takes_packs` renumbered | fail, and name it |

The first transcripts compared a pack's manifest byte for byte, which would have refused a new field in it.
They are still stricter than the policy. A piece holds its edge's run, its tick and its edits' actors, so a change to how an edge picks those fails too, though no game would mind.
To tell the two apart would take the released decoder itself.

## Fuzzing

A minute each of `sync-request`, `sync-reply`, `pack` and `resumed-reply` found nothing, in 27,000, 7,000, 5,000 and 101,000 inputs.
`later-sql` found that an `ALTER TABLE` with an unknown clause after its key stayed in the known part. That then did not compile, and the game fell back on its own file. Once mended, it ran 50,000 inputs without a crash.
