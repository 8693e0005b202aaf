# How the load tool checks every reply

All figures are ours. Every one was taken while the machine was compiling, with a load average of 25 to 100 on 32 cores,
so times are noisy and mostly too high.

How phones are remembered and replies decoded has since changed: see [large-loads](large-loads.md).

## The problem

A return gives a phone a list of about 30,000 campaigns, 500 times a second. There is no one right list: an edge may lag
by 5 s, and either of two concurrent edits may win. And the reply is not a list at all. It is a difference from what that
phone had, so the tool must remember what each of up to four million phones has.

## What is permitted

The model has no dots and no merge. For each edit it knows when it was sent and when it got an ok. One edit *certainly
follows* another if it was sent after the other's ok at the same edge, or more than 5 s after it at another. A value may show if
its edit has been sent, and no edit that must show certainly follows it. A count lies between the impressions confirmed 5 s
before, plus the phone's own, and all those sent.

We did not predict the winner of a conflict. That would copy the runtime's rule, and a mistake in the rule with it. We
check that the winner is one of the candidates, and at the end that it is the same everywhere.

Each campaign is judged alone. So a list that shows half of a contract's toggle passes, while the toggle is less than 5 s old.
The dataflow's own tests look for such glitches.

## Making it cheap

Reasoning about every campaign in every reply would be 20 million questions a second. Instead the model takes a snapshot
every 100 ms: the list with exactly the updates accepted by then. The newest snapshot is itself a permitted state. So a reply
is compared with it as an array, and only the campaigns that differ are reasoned about, with those that the phone's own batch
takes to a cap and those with a conflict. An older snapshot gives the lower bounds, so the allowance is 5.0 to 5.1 s.
The model's tests ask each question before and after a snapshot, and demand the same answer.

## Remembering each phone

These were weighed by calculation, and only the last was built.

| Option | Cost |
|---|---|
| The library's own holder for each phone | Tens of MB each, and it shares the runtime's logic |
| A dense array of rows for each phone | About 2 MB each |
| Trees of shared chunks | About 10 KB for each distinct state, and in a storm nearly every state is distinct |
| **Bits, kept as a difference from a shared copy** | 16 bytes for each word that differs, and at most 512 of those |

Each distinct derivation gets a number from a hash of all its content, so a phone's view is three bitmaps and an array of
bounds. Every item of every reply is still decoded, and every payload compared.

We first meant to drop the bounds that no row looks up, to make phones more alike. That was wrong. An edge does not send a bound
again when its row comes back, because a real phone keeps it.

Checking is not the cost. In a profile of the storm, the model's largest entry is 1% of the tool's time, and decoding and merging
replies is over half. The tool used 6.5 cores for 500 returns a second on the busy machine, and 1.9 for `steady.toml`. At that
price 3,000 returns a second need more than this machine. We have since cut one of its three scans of the view, and not measured again.

## How a light phone differs

- In the history it uploads at a stop before its true time: stops are 5 minutes or 1% of the time offline apart, and 4 hours for earlier syncs. It is given a copy of a scout's last download before that time, so it returns needing slightly more than it should. `frontiers` counts the different downloads.
- It does not count its own impressions against a cap, so the edge's answer must reflect them.
- It carries no edits, never moves to another ledger, and does not remember which sources of packs have failed.

## What the first runs found

The small run passed at once. `storm.toml` did not.

- **Collapse.** 729 of 30,120 syncs finished, and then none. An edge had one queue, for phones and for other edges, that held
  many seconds of work. Phones gave up after 2 s and tried elsewhere, while the edge went on serving requests that nobody
  waited for. Other edges' messages waited behind them, so the checker also found lists more than 5 s old. Memory reached 849 MB.
  Now a sync that has queued for 400 ms is turned away. At 150 returns a second the build before had 1,157 wrong answers, and
  the build after had none; it also had cheaper handshakes and replies, so the credit is shared.
- **Cache misses.** At that rate a return cost the edges 17 ms, and a fifth of it was probing hash tables. We blamed the ledger's
  table of cells, and gave small integer keys an array. Comparing cells left the profile (4.8%), but the probes stayed at 17%: they are in
  the replicas' tallies. Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 66 returns a CPU-second against 77, which is noise.

## The first runs that passed

Each once, with its file's own seed, at `nice -n -15`, in a release build without cross-crate LTO. Nothing was wrong, lost,
doubled or backward, and every sync finished.

| | `storm.toml` | `steady.toml` | `storm.toml`, a tenth, 30 edges on 24 cores |
|---|---|---|---|
| Syncs | 30,120 | 92,234 | 3,012 |
| Syncs per CPU-second | 118 | 439 | 19 |
| Wait p50, p99 (largest cohort) | 131, 1,644 ms | 22, 196 ms | 62, 433 ms |
| Bytes down, up (largest cohort) | 1,867,623; 13,109 | 58,874; 778 | 1,857,240; 12,954 |
| Cap lag p99 | 1,575 ms | 977 ms | 1,601 ms |
| Impressions past the cap | 59,782 | 106 | 11,217 |
| Time to agree | 0.70 s | 0.82 s | 1.70 s |
| Edge memory | 266 MB | 139 MB | 144 MB |
| Gossip to an edge | 100 KB/s | 20 KB/s | 117 KB/s |
| Ledger bytes a phone | 40.6 | 39.5 | 47.2 |

In the storm the busiest edge's core was full, and 336 attempts were turned away. So 118 is not the main job's number, which
needs the slowest 1% under 250 ms.

## Packs, a cache, and thousands of frontiers

These figures were taken at a load average of 60 to 190 on 32 cores, once each, without cross-crate LTO. The edges and the tool were
starved, so waits mean nothing, and CPU times are too high.

### Checking a pack

Many phones get the same parts. The first to get one decrypts it, checks it as a piece, and leaves its encrypted bytes and its bits with the tool.
The others compare their bytes with those, and take the bits. Each still decrypts the pack's last part, or a reply with the wrong key would pass.
That hid a planted bug at first: with the comparison removed, a phone whose every part was damaged still failed, at its last. The test now asks *where* it failed.

`cache_share` is counted at the phones, from nginx's `X-Cache` header. nginx's own log would count bytes that a link dropped before they arrived.

### Each phone at its own point in the history

Phones shared about 35 stops in `storm.toml`. Any sharing by cursor would have looked good. A frontier of its own takes a write of its own, and a download.

| Option | Result |
|---|---|
| A stop for each few phones, as stops were | Not built: the write, its spread, the scouts and the uploads would each wait for the one before |
| Small writes in a row, while scouts sync as fast as they can | 4,358 frontiers in 6,000 steps at most, and 3,860 in 5,000. The history took about 250 s, at 60 ms a step, with edges a tenth busy |
| **The same, but steps are joined where they average over 40 ms** | With three editing edges a step had taken 300 ms, which would have added over 20 minutes to `mobile.toml` |

A scout's view is dated by the last step that had *begun* when its reply came, so no phone gets an edit from after its own time.

### When the list changes fast

To reproduce the 25 ms a sync we played `storm.toml` with 3,000 phones in 20 s, 100 edits a second and `reach_cap = 0.3`. It took 25.8 ms. We had expected
nearly all of that in checking. Half was on other threads, and does not grow with the syncs: the 100 real phones, and the model's ten snapshots a second.

Of the light phones' half, most came from no two phones having the same rows, so that nothing that had been remembered was of use:

| Cause | Change |
|---|---|
| Four passes over every derivation for each new set of rows: the dead, the payloads, the exclusions and the list | Each starts from the last result of any phone, and follows indexes from the dots and derivations that differ |
| For each bound that a phone holds, a look at every level that its campaign has ever had | Two passes over the phone's own bounds. We had taken this entry of the profile for the first cause, and found it only when it stayed |
| Decoding blocks that the edge had packed anew after each edit | A pack stays the same for many phones |

| The same at `--stretch 2`, side by side | Before, without packs | After |
|---|---|---|
| The threads that play light phones, for each sync | 13.5 ms | 8.4 ms |
| All the tool's CPU, for each sync | 31 ms | 25 ms |

**That is less than we wanted.** In so small a run the real phones and the snapshots are now two thirds, and we left both: one is the shipped library, and the other
the checker itself. The largest of the rest is decoding packs and tails, which are soon replaced at this rate of edits. In the whole of `storm.toml` the tool takes 7 to 8 ms a sync.

### Behind nginx

| `storm.toml`, seed 1301, 3,860 frontiers, side by side | No cache | `--cache` |
|---|---|---|
| Edges' CPU for each return | 4.3 ms | 3.6 ms |
| nginx's | | 0.47 ms |
| `cache_share` | | 89.7% |

Nothing was wrong, lost or doubled. But the 60 s of load took 140, so these only show that it works: `docs/performance.md` has figures from a quiet machine.
Seed 101 gave a share of 96.6%, with nginx's default `proxy_cache_lock_timeout`. Requests that wait for the lock look again only every 500 ms, twice the
job's limit on a wait, so we ship 100 ms. On a starved machine that lets more requests past the cache. The two settings have not been compared on one seed.
