# Where an edge's memory goes

The target is 80 MB with the full catalog. All figures are ours. An edge of five had 103 to 119 MiB resident, of which 20 were the program, which all processes share.
Its heap, by heaptrack, in MB:

| | Before | What was done |
|---|---|---|
| Rows and payloads | 10.9 | |
| The tables' indexes, and updated rows, held twice | 12.9 | The two replicas share them until the edge takes an edit from a client: 6.4 |
| SQLite's cache | 9.0 | 1 MB. An edge mostly only writes. |
| The devices' view, encoded, with its indexes | 21.2 | Lists grow by an eighth, and one index has shorter keys |
| Segments ready to send | 8.1 | Those of payloads go after 10 to 20 s without use. Only an install needs all. |
| The two graphs | 17.5 | |
| Totals and ledgers | 6.9 | 32-bit vectors, of which an edge among 1,000 has about 26 |
| All | 88.3 | |

A checkpoint of the tables was also encoded whole, 11 MB at once. It now goes to the disk in parts.

**The allocator was not the problem,** though we had guessed so. With five edges, jemalloc left 2 MiB more resident than glibc. With twelve, mimalloc left 6 to 10 MB more, and
`malloc_trim` every few seconds 3 MB less, and 12 less on the busiest edge. We took the last. The CPU times of these runs were too noisy to tell apart.

**The result is a miss, or half of one.** Among 1,000 edges, one has 75 MB of its own on average and 93 at most, and 101 MB resident with the shared program. See [scale](figures/scale.md).
What is left to try: the view for devices and the view for the API are derived separately (7 MB), and a payload is copied into its segment (up to 7 MB).
An edge that answers an empty one also encodes the whole catalog at once.
