# Edges' messages that can grow

## The problem

Internal structs were the wire format, in postcard, which has no field tags. Any change to one meant a new protocol version, and edges of two
versions did not link. So an upgrade was a partition, and 300 edges cannot stop together.

## What was chosen

Protocol Buffers, in `crates/wire/proto/edge.proto`, converted to and from the internal structs. The alternatives below were reasoned about, and not built.

| Question | Choice | Rejected |
|---|---|---|
| Where are features announced? | In every envelope. It costs nothing while there are none, and 2 bytes for the first six. | In the connection's greeting: the core and the simulator never see that. In hellos: a carrier offers batches to keepers with which it exchanges none, and after a rollback the last hello is wrong. |
| An unknown variant inside a known message | The whole message is ignored. Any message may be lost, so that needs no new argument. | Skipping the one item: an answer with an item missing may claim more than is true. |
| Bulk data | Opaque postcard, as it is stored. | A nested message for each total or mark. |
| A writer's id | Two `fixed64`. | `bytes`: 2 bytes shorter, but an allocation for each id that is sent. |
| Batch bodies and edits on arrival | Copied, as before. | Slices of the message: one kept batch would pin a whole offer in memory. |
| A charter with an unknown part | The edge merges what it knows. The charter carries its sender's digest, which the receiver notes as covered. | Keeping and passing on the unknown bytes: an edge cannot merge two values of a lattice that it does not know, nor check that the CA endorsed them. |
| Digests and the CA's signature | Over the stored forms, unchanged. The signed subject travels as text, so an old edge checks what was signed. | Over Protocol Buffers, which have no canonical encoding. |
| A SQL file that does not compile | The rest of the charter is merged, once. The eras stay apart. | Following part of the file, as a game does: a keeper would drop writes to tables that it cannot read. |
| Stamps, read tokens, relayed edits and files | They keep their stored form, since clients hold them. Further values at the end are now ignored. | A second form beside the first, for ever. |

Before this, a receiver computed the digest of the charter that it had decoded. With a part missing, that would never have matched the sender's hellos,
and it would have fetched the charter for ever.

prost does not report unknown fields. An edge finds them by comparing the decoded message's length with what came.

The frame header is unchanged. Backups do not use these types.

## Showing it

`cargo xtask upgrade` builds a copy of the source with the edits in `xtask/next-release.toml`. A cargo feature would have left its branches in shipped code,
and could not change the `.proto` files. The copy adds fields, two kinds of message, a charter part and features. One of the kinds replaces the offer for peers that announce it, so
no write becomes safe if features are wrong. CI builds nothing twice: `protocol/tests/device/releases.rs` rewrites one edge's messages in flight.

Three runs of `workloads/upgrade.toml`, all on its one seed: five edges, 46,433 syncs in 90 s, each edge killed twice. They used debug builds on a machine with a load
average over 60, and the load tool was the limit, so the times say little.

| Games | Syncs finished | Wrong, lost or doubled | Malformed messages | p99 and longest wait of an online phone | Edits unanswered, of 945 |
|---|---|---|---|---|---|
| Old | all | 0 | 0 | 0.8 s, 3.0 s | 53 |
| New | all | 0 | 0 | 1.0 s, 2.9 s | 69 |
| New | all | 0 | 0 | 1.3 s, 4.3 s | 58 |

Both builds have one storage version. A rollback across a migration has not been played.

## What it costs

`driftwood-lab gossip --edges 9 --campaigns 4000 --seconds 4`, once each. Bytes are the same in every run. CPU time was not measured well enough to compare, and nor were the bytes of offers and their answers.

| Gossip to an edge, bytes a second | postcard | Protocol Buffers |
|---|---|---|
| Idle | 1,157 | 1,302 |
| Edits | 2,226 | 2,468 |
| Peak | 66,364 | 66,691 |
| Storm | 103,322 | 103,704 |

## What went wrong

- Lists of digests were first `fixed64`, as suits hashes. But an empty bucket's digest is 0, which postcard wrote in one byte. A question from a wiped keeper grew to 20 KB, and on
  slow links seeds 64 and 66 no longer agreed within 30 s. The first guess, the nested fields of `Holding`, was wrong: bytes by kind of message showed the cause. As varints they agree
  in 20 and 26 s, against 22 and 18 s before.
- Other sizes gave the simulator other histories. Healing seed 33 then showed a replaced keeper dropping a batch of which it had the third copy, which was no fault of the format.
- One test starved an edge of edits by dropping messages of over 72 bytes. It now drops them by kind.
