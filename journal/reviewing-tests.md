# Reviewing changes to fault tests

A fault test that fails should change the system. Where its author changed the test instead, someone else asked one question: is it as
strict as [the promises](../docs/promises.md) allow? These are the verdicts. All figures are ours, from a busy machine.

## The simulator's verdict

| Excuse | Verdict | Now |
|---|---|---|
| A ledger lost before it was founded waived the whole verdict | The case is real, but the excuse was far too wide, and no stop named it. | It is part of stop 3. Only writes that may be stamped for that ledger are excused, with its batches and the syncs of phones that hold such writes. All replicas must still agree. |
| A gap in any ledger excused all carried batches | Too wide. | Only those carried for the ledger with the gap. |
| One lost safe edit excused every view of every phone | Too wide. | Only a phone that was answered by an edge that had the edit, and only its relations over that edit's table. |

24,000 histories pass the tighter verdict. Five of them lose an unfounded ledger. Seed 10921 had been kept to reach that case, and no
longer did: seeds drift as the protocol changes. So a written history now reaches it, and shows that a loss in another ledger is still caught.

## The load tool

- **Freshness, excused by edge: stands.** It is promised only without faults, so these rules ask for more than the promise. An edit may
  be lost with its edge's disk only because the tool asks for no more than *saved*. But `every-fault.toml` lasts 25 s and each fault
  excuses 15 s past its end, so that test says little about freshness.
- **The one-way partition: stands.** Nothing promises that a muted edge learns. The two tests that replaced it cover both directions.
- **The pause in `small.toml`: stands.** It was never injected. Once faults were played, it would have excused stale answers.
- **A model test in place of the sabotaged run: weaker.** It cannot see a run that drops the model's finding. The run is back, beside it.
  It is slow, about 90 s.

## The audit

- **Wipes apart from full disks: too wide.** The stop is about one edge. They are now kept apart only if they hit the same edge.
- **The follower drops its cursor: too wide.** Any refusal counted, even `catching_up`. Now only `behind` and `conflict` do.
  Still open: the audit cannot tell a cursor that is refused for a while from one that is refused for good with no lost disk or power.
- **`disk_full` is in doubt: stands,** since [http.md](../docs/building/http.md) says so. But the check also let it answer a read. It no longer does.
- **The token of an add: stands,** but a stamp committed at another edge was excused altogether. Its token must now cover its own amount.
- **False alarms.** `invalid` for a missing row stands. A cut-off edge could call a sync safe after any copy of the phone; now only after
  a clone, since a backup delivers nothing. The carried add is the case above.

## Other tests

- **`silent_connections_give_way_to_a_phone`: sound, but it lost a case.** The port is full at its last sync. It no longer sent the
  connections in one burst, so a second test does.
- **`failover.rs`: sound.** Its cuts are counted in bytes, and nothing showed that they spanned a whole write. Now the first must force a
  move to another edge, and the last must not. The test of reading one's own writes now checks the counts as well as their number.
- **`a_reply_that_is_lost…`: the fault had stopped biting.** The relay cut after 4,000 bytes up. With packed batches the whole sync sends
  1,335, so it succeeded. The relay now passes the TLS handshake and drops all that comes down after it. The test cuts the connection
  once every edge has counted the batch. Its assertions are the same.

## Fixed in the system

- **A read could fail as the disk filled.** A failed commit ends every open request, and a read with a token is one. It now asks the
  reopened core once more. Its test fails without that.
- **A write in doubt was told "not saved".** It is now told that it may have taken effect, and to commit its stamp again.
- **`watch` ended when no edge took its cursor.** It now says so, and starts afresh with a reset that is marked `may_be_older`.
  The client library still returns the error: only the caller knows whether older rows will do.

## A second reading

Someone else then read those changes, and the turnstile's test.

- **The simulator, the audit and the lost-reply test: all stand.** None excuses more than before. The excuse for a lost edit
  rests on the simulator knowing each edit's table. If it misses one, the history fails, so that error is on the strict side.
- **The turnstile's test, adapted to `Turn::Missed`: right, but it lost a case.** Nothing showed any longer that a connection is ever closed
  before its handshake, which is the fix in [retry-storm.md](retry-storm.md). A third test does. Still open: no test shows that a
  connection which missed its turn has its sync refused and its other requests served.
- **`http.md` promised more than `promises.md`:** that other edges see a write's adds together. No check looked for it, and by our reading
  it is false. Totals travel key by key, and a report is merged even if the one before it was lost. The sentence is corrected.

## A third reading: pacts, seals, changing layouts and large loads

Someone who wrote none of it read every change to the fault tests and their checkers. Verdicts come from reading, except where a figure is given.

**Sound.** Nothing that used to fail can pass.

- **Bundles that are read once.** The hash covers a bundle's bytes and its shape, a bundle that fails is not remembered, and a sabotaged run flips one bit in one.
- **The rewritten holding and `Impressions::of`** compute what they did. **Digests as sums** are still compared with the oracle's rows.
- **The sample of 24** only delays the full poll. **`--idle 1`** comes after every check. No test read **the history's retries**.
- **The gate** keeps waits counted from when they were due. But no edge now sees a burst of more than 4,096 connections.
- **The file-limit test's 1,000 syncs** describe its workload, and are no limit on the system. Nothing shows that it fails without the gate.
- **The phone benchmark's read before each sync.** Its check is as exact as before. That one edge shows other phones' batches at once was never promised.
- **The link test without its application.** An edge with a strange file now links, and another test shows that it changes nothing.

**Weaker, or too wide.**

| What | How | The fix that we asked for |
|---|---|---|
| The history waits 600 s for edits | It was 60 s, which is the promise | 600 s for the start and the catalog alone |
| Edges are looked at once a second | A crash just before a planned kill is missed | The kill checks that the process was alive |
| A delay on every edge excuses all staleness | Not new, but so `pinecrest.toml` checks no freshness | Strict by default |
| An edge that is behind says `catching_up` | Every checker skips or retries that, even without faults | `--calm` fails on it. It did not happen in 120 seeds |
| The simulator allows `Sealed`, and a phone that starts over | In every mode | Only after a seal, or a restore |
| A ghost excuses one copy of every write | Even if it lacks the write | Look at its disk |
| `attach check` and a destroyed machine | A batch that was called safe after the last `pack` may be lost, and the run passes | Stop and pack before destroying, or judge `oldest_uncounted_s` |
| The mutant with rarer reports | Replaced by one that merges none, which is easier to catch | A slow one again |

**The seeds that once failed guard little.** They keep their mix of faults, but not their history. Seeds 364 and 433 needed a forked writer, and neither has one now.
Seeds 688 and 849 needed a batch behind a gap, and have none. Seed 10921 loses no unfounded ledger. A bug stays fixed only through a written history or a mutant.

**Found by reading the new code.** None of these was run.

- A keeper that was cut off during a pact cannot know that it is behind. If it alone answers, `backup` takes it for whole.
- After a restore, one keeper can count a carried batch while another fills the same gap. Their totals then differ under one mark.
- After a restore, a batch can be called safe while only the phone knows of the gap below it.
- Nothing stops an edge from before a restore from coming back, and its totals then hide later counts.

## A fourth reading: the fixes after the third

Someone who wrote none of it read the later changes. All verdicts come from reading. No history was run.

**The check was wrong, and the new one stands.** The simulator's ordinary mode loses nothing by these.

- **"Caught up" with an old charter.** Such an edge has other mates than the checker has in mind. The skip needs a changed layout or a replaced machine.
  An edge that keeps no ledger is in no subtree, so nobody owes its state.
- **One disk is safe for writes made while an edge was alone.** That is the promise. It also covers a phone's write that is first sent after the cluster has grown.
- **The last version of the application, and phones in their own columns.** A column that the edges lack still fails. With one file, nothing changes.
  A token from `both_ways` that covered too little would fail a history, not pass one.
- **`Sealed`, and a phone that starts over,** are now allowed only with a seal, or after a restore. `--calm` fails if a sync is sent elsewhere.
- **The load tool** has its 60 s back, looks for crashes before each fault, and lets a delay that lasts the whole load excuse nothing.
- **The audit allows `unavailable`** only from the edge that retires, and only once it has been told to. That is some seconds before it must.
- **A phone's bytes on disk** leave out exactly two copies of the SQL, and the limits are the same. **The damaged request** skips the relation's id, as it did.
- **The model withholds evidence** just where the code does. Nothing shows that the rule is needed: the model does not reach its history.

**Weaker, or too wide.**

| What | How | The fix that we asked for |
|---|---|---|
| The seal test lost seeds 30 to 39 | They went in the commit that added two others, with no reason given | All forty, and the two |
| A ghost still excuses one copy of every write | A write from before the replacement can be called safe on no disk at all | Look at its disk |
| Any disk lost while a ledger is new makes it unfounded | Even if its other keepers are whole. Stop 3 says less | Only if no other keeper has that ledger whole |
| Every damaged disk is wiped at each change of layout | The old histories did lose all of a ledger's disks, which is stop 3. But now no old damage is met during a handover | Wipe only where that disk could not be lost under the new layout |
| The mutant with rarer reports | Its line has changed, so it matches nothing | Follow the line |
| `attach check` and a destroyed machine | Far stricter. But its 5 s end at `from`, and a batch can become safe until `over`. Its test now dates the destruction from before the load, so there the new rule cannot fail | The true time, with a last `pack` |

**Stop 3 is a smaller promise, and not a fix.** Two disks that are lost while a ledger is founded can end it, though the cluster is old. The ledger says so,
and then calls nothing safe.

**Found by reading the new code.**

- **After a restore, new disks can be taken for old ones.** `cluster.toml` does not name the restore. Two wiped edges that are cut off together catch up from each
  other, and call a write safe. When the partition heals, each has totals and no restore in its charter. So both stop, and ask to be wiped.
- **A phone believes an edge from before a restore,** if that edge has not yet met the others. It takes its counts, its receipts and its seals.
- **"Safe with all before it" holds only between keepers.** A carrier, or a keeper with a stand-in, can still call a write over HTTP safe behind a gap.
  It takes one disk lost before the write and one after. Stop 2 does not say that the later write is lost too.

We found no lost, doubled or wrong count in the changes for speed. While one subtree stays silent, an edge probes only once in four rounds, even for another that
has just lost its contact. That costs time, and no answer.

The table's fixes were applied as the reader wrote them, and so was one for the first finding. A phone now refuses such an edge, and stop 2 names the third.

## A fifth reading: the checks that came with resets, seals and catching up

Someone who wrote none of them found eight that were looser than they should be. All eight are now tighter.

| What | How it was loose | Now |
|---|---|---|
| A shared stamp | It excused any phone, so a restored one that reused its writer passed | Only a phone that was forked. Any other shared stamp fails the history, an edge's too |
| A restore | Whatever the restore itself dropped counted as destroyed, even if it was folded | Each write that was required before the backup must outlive the restore, on an edge if one had it |
| A lost version of the SQL file | It allowed every later reset of every phone | Only of a phone that has followed that version since a sync last ended current |
| `ledger_sealed` | It excused saved writes that had a surviving copy | Only one that a lost disk held, or that its phone or all three keepers report as in doubt. The verdict asks the keepers in each round |
| Telling an edge to stop waiting | The load and the audit did so without asking why it waited, which hid any failure to recover alone | The load never does. The audit records it, counts it as `needed_an_operator`, and fails unless the edge came to be in doubt within 10 s of the destruction, or its surviving mates were all down, in doubt or cut off in between |
| A refused read on a full disk | It passed though the edge had missed nothing, and with no bound on time | Only within 15 s of the fault, and after a write at another replica that the edge had not shown |
| `reboot` in the audit's shuffle | Every old seed played another schedule | It is added after the shuffle, with dice of its own |
| Exclusions on a light phone | They were accepted unread | The edge must have seen both dots, and no live row may rest on the excluded one. Each distinct set of rows is checked once |

The reader expected the last check to cover the flag that says which dot is which. It does not: with the two swapped, no row rests on the update either.
So no row that any phone was sent may rest on the update, and `--sabotage swap-exclusion` shows that this can fail.

A wrong exclusion at first ended the sync. Then `drop-removal` never reached the check of the list, and its test failed. It is now reported, and the sync goes on.

The tighter checks found no fault in the system, in 500 histories of each of ten kinds, or in the audit's and the load's tests. The audit's callers write all the time, so there
a full disk nearly always has a missed write. Only the doctored histories show that half of the rule failing.

Of three more audits at the default size, seed 2 broke `nothing_comes_back`, a check that did not change. A rename was stamped at one edge, and committed at another that lacked the row.
A phone that had the row then synced on that side, and lost it until it had met an edge with both. By our reading it was sent the death of the old name, with no row to take its place.
That is [now fixed](crossing-a-partition.md).

Seeds 2036928 and 2091045 failed because a founding edge did not wait for a mate whose disk was full. Such a mate used to be killed, and now stays up but answers nothing, so the check took it for reachable.
Someone else agreed that the check was wrong, and narrowed our replacement: the seat must never have lost a disk, and the mate must really be silent.

A last review found two more things. Both are now fixed: see [a third copy](catching-up.md#a-third-copy) and [mutants.md](mutants.md#a-second-guard-hides-the-first).

- `320c4ae` excused an edit whose confirming disk was lost in the second before it was called safe. No edge can know of such a loss at once, but the excuse was too wide: it held even if the edge had already heard the mate's new session.
  And in that history (`--changes` seed 2012888) a joining edge still had the edit, so waiting for every edge would have kept the promise.
- `write-safe-at-one-copy` removed both guards, so no check noticed if `Edits::is_safe` alone was removed there.

## A sixth reading: crossing phones, doubts and third copies

A review read each change to an existing test since `33c14bf`.

**The old check of crossing phones was wrong, but its replacement excused too much.** A new test plays pairs of histories in which a phone is sent the same bytes, though one merge lists the row and the other does not.
So no phone can keep the promise, and also never lose or regain such a row. But that is true of the class, and not of each history in it: a side that has inserted nothing cannot have inserted a contract again, and the phone does not use that.

| What | How it was loose | Now |
|---|---|---|
| A row that comes back | Any delete of any owner that it ever had was an excuse, even one that the phone had not met | One side moved it to an owner that another deleted, and the phone has met both |
| A row that vanishes | Any side that lacked it was an excuse | That side has inserted or deleted a row under it. Without conflicts nothing excuses it, as before |
| The device tests' `drain` | Any update could end in doubt | Only after a fork |
| A reset for a write that only retired edges had | The write could become safe afterwards, and then excused every later reset | It was safe at that time |
| A wiped edge with an old layout | It owed no safe edit at all | It owes those of its own layout and earlier, from each edge that it knows |
| An edge that was left out | The core's word was enough | The simulator must also have seen that edge down, or a message of its lost or late. That is a weak bound, as it does not ask when |

**The narrower excuse showed two more histories.** With `HISTORIES=4000`, `crossing.rs` failed on seeds 2350 and 3918. The phone, its edge, a second side and the merge all list a row. It leaves the phone, because a third side,
which has written nothing under it, does not list it (`Judge::choose`). We tried to let only a side that has touched the row object. That cured neither, and kept a removed row in seed 995.
The row now stays if the deleting side lists it on a new owner. Seed 3918 is left, and is excused again. A second pair of twin histories shows why: the phone cannot tell a side that never listed a row from one that removed it.

**These stand.**

- **`check_is_safe`.** Its seed no longer needs the change, but a scripted history does. In that one the old check failed an edge that was right.
- **`judge_syncs` and `check_doubts`.** Each doubt must now have a reason, and a clone's excuses no lost count. `check_not_known_to_be_dropped` only adds a check, and so does the test of a fork's safe stamp.
- **`note_released`.** A write that was called safe still needs two lost disks, and a test shows both cases.
- **`is_founded`.** It excuses no more edges than before, and even seats are still founded after a wipe.
- **The load tool's labels.** Each exclusion is checked as before. The other labels are not read there, as those of caps were not.
- **The shared bucket** keeps its assertions, under a setting that still reaches that path. The story of a ledger that had published nothing drops `--anyway`, which is stricter. The planted bugs follow their code.

## A seventh reading: the tests that went

An independent check read two late changes to the simulator's checks, and the 16 tests that exist at `33c14bf` and not at `6b96433`. Verdicts come from reading. The three additions were run.

- **`05935dd` is stricter throughout.** Every current phone is compared again, an add after a loss counts as checked only if one was safe, and the slow disk has its 70 s back.
- **`9da9923` is looser than its parent.** It puts back exactly the excuse that `05935dd` took out, for doubts that follow a hidden add. That excuses a real bug, which it lists as a known issue with a test. The excuse has since gone, with that bug.

| Test that went | Verdict |
|---|---|
| `nothing_is_read_while_the_witness_cannot_follow…` | **Weaker.** The store's new test is as strict for edges. But a device now saves without the witness, and relies on one call before each request, which no test of its own covered. The case `write_leaves_before_its_witness` does now, and fails without that call. |
| `only_distinct_keys_count…`, `the_amount_is_bounded…` | The refusal is gone, since it was a bug. But the same sums now cut a backlog into batches, and nothing showed that a repeated key is free, or that a negative amount is not. `a_batch_is_cut_only_where…` does now. |
| `an_edge_that_is_founded_again…by_a_mate` | Its successor has more histories, but no longer showed that the edge stops waiting for one that it hears. It does again. |
| `a_write_made_during_a_sync…` | Gone with the allowance between syncs. No count is kept from one batch to the next. |
| `replies_share_their_bytes…` | Segments are gone. `a_removed_payload_is_not_sent_again` has its other half, and `returns_from_all_over_a_day_share_a_few_packs…` tests what is shared now. |
| `shared_chunks_are_charged_once…` | Gone with segments. `a_large_reply_is_charged_until…` keeps the refusal and the release. Two documents still described the sharing, and are corrected. |
| Both `a_row_that_both_sides_list_stays…` | Stricter: `crossing.rs` requires the exact merge after every sync, with conflicts too. Beyond the bound on what a phone carries, a removal no longer arrives. That is listed as a known issue. |
| `crossing_costs_the_rows_again…` | `crossing_costs_one_request…` allows 1/20 of an install for 1/6, and 10% more disk for 20%, on a smaller history. |
| `each_simpler_way_gives_wrong_answers` | It showed that the crossing test can fail. Six planted bugs now name that test. |
| `an_exclusion_that_is_the_wrong_way_round…`, `…one_death_and_one_exclusion…` | Exclusions are gone. The second is now `…is_one_death…`, and allows none. |
| `a_replaced_row_may_come_back_only_if…` | Stricter: `a_replaced_row_that_comes_back_is_caught…` fails the histories that it excused. |
| `every_route_but_the_probes…` | The same, but for packs, which need no token by design. An unknown one must give 404. |
| `the_rivals_that_are_installed…` | Stricter: no rival is skipped. |
