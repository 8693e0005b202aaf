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
