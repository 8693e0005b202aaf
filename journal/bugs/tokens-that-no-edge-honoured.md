# Read tokens were refused by edges that had reached them

Independent checks of the edges, of the core and of old leads found these. In each but the last, edges that had all that a token stood for answered `behind`.

| Case | Cause | Fix |
|---|---|---|
| `edge-refuses-a-token-that-it-gave` | A token went on naming the first edge that had shown many counts. | An edge that has reached it names itself. |
| `token-of-a-write-is-refused-by-every-edge` | It had a digest of two edges' edits, which no edge ever had exactly. | It has the committing edge's edits, and the write's own dots. |
| `token-of-a-retried-add-is-never-honoured` | It had the preparing edge's total, with adds that were then lost. | The committing edge's total will do too, at an edge that reflects the batch. |
| `token-of-a-safe-edit-dies-with-its-edge`, `token-of-many-authors-dies-with-its-edge` | An edge with more edits cannot check a digest, and could ask only the issuer. | It also names up to 16 peers that had confirmed those edits. Any of them can vouch. |
| `token-passes-for-another-keys-greatest-maximum` | The digest of a total of 2^64 − 1 was all ones, whatever the key. So a token passed where it was not reached. | That value is replaced by a real hash. |

To list the newest gaps would not have helped with many authors. To name only the committing edge's total would have let a keeper that lacks the batch honour the token.
To hash every total properly would make every digest differ between releases.

The cases are the tests. What is new in a token follows the rest, and an earlier release ignores it.

Cost: ten bytes for each holder, and the dots that they had not confirmed, only in a token that has a digest. While releases are mixed, edges with such an extreme total compare that bucket in every round.

A holder vouches only until it restarts. A token with a digest is still refused if its issuer and all its holders are out of reach, and the edge has other edits in between.
