# Revocations that did not hold

**Who found them.** Independent checks of access and of the operator's tools, at `2c0f1acd`.

| Case | How it showed | Cause |
|---|---|---|
| `full-edge-serves-a-revoked-subject`, `full-edge-serves-a-withdrawn-grant` | An edge with a full disk gave a revoked subject its rows, for as long as the disk was full. | In an outage the core takes no message, so it heard of no charter. |
| `edge-with-an-unapplied-file-forgets-revocations` | A wiped edge, started with a file that was not applied yet, took a revoked subject's add. | It dropped the whole of any charter with other SQL files, and then overwrote its copy of the rules. |
| `revoked-token-is-good-again` | A token for 1,000 days worked again after 400. | Each `revoke` forgot old subjects, and nothing bounds a token's life. |

**Fix.**

- When a hello names an unknown charter, a full edge's shell fetches that peer's rules on a link of their own. The core merges them, and the writes are held until there is room. They also go beside the witness, which every start now reads.
  While the edge reads by a file that is not on its disk, its reads are stale.
- Keys, issuers and revocations are merged whatever a charter's SQL files are.
- `revoke` forgets only with `--forget`.

**Rejected.** To refuse every client once a hello names an unknown charter: a midnight or a repair changes the charter too, and a full edge promises stale reads. To fetch through the core's own messages: the edge would count as alive, and be sent batches.
To bound a token's life: that would refuse tokens that are in use.

**Cost.** A full edge opens one connection to each neighbour for each change of the charter. A peer of `2c0f1acd` refuses it. The list of subjects grows until someone prunes it.

**A lead beside these.** Once `phone` is granted a table it is a server's role, so the next file may revoke its counter, and saved adds are refused. That is as promised, since the file in force forbids them. `apply` now says so.
