# Memory beyond the budgets

**Who found them.** Independent checks of stress and of SQL, at `2c0f1acd`. Most took an edge past 1 GiB with requests within the documented limits.

**Cause.** The budgets counted the bytes that were sent, and not what was built from them. Each route had to remember to charge.

| Case | Fix |
|---|---|
| `small-write-to-a-wide-table-exhausts-memory` | Values are counted as rows are built, and a write stops at 5,000,000. |
| `large-writes-at-once-take-many-times-the-bound` | A write takes room for the most that its body can come to before it is parsed, and waits for that. Devices have a room of their own. That alone left 417 MB of growth, so operations are also parsed one at a time. |
| `unread-stamps-take-memory-without-bound` | Large replies are charged in one place, behind the check of the token. Only those that tell of a change are spared, since to refuse one would say that nothing had changed. |
| `row-grown-by-updates-can-never-be-read` | A reply is charged at most half of the buffers, so the largest go one at a time. |
| `slow-listeners-take-memory-without-bound` | A snapshot's events have 64 KB, not 2 MB. A stream makes no more until the socket has taken those, and keeps its charge until then. |
| `views-once-streamed-each-hold-a-buffer` | All feeds share 64 MB, and the heaviest lose their oldest steps. |
| `many-views-pass-every-bound-on-memory` | `apply` sums all joins, and gives each table's allowance once. |
| `write-of-9-mb-is-refused` | Edits that travel in no stamp or batch may take 16 MB. The refusal names its limit. |

**Rejected.** To charge a write after parsing it: two that each hold half would wait for each other. To suspend joins that are each in proportion once their sum is not: clusters on large machines would lose views at an upgrade.

**Cost.** The largest writes go one at a time, also while one waits to be safe. A stream that is far behind may get a `reset` sooner. `apply` derives the old views aside too, if the new ones have joins of over 1 MB.

**Left.** Many joins that were applied while their table was small still grow with it. A slow listener's snapshot keeps rows alive that have since been replaced, and is not charged for their text.
