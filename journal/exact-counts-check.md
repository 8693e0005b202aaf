# An independent check of exact counts

Made from the brief and the user documents, without reading the runtime, on release binaries of `2b29023d`. Later commits are not covered. Every node was a process of its own,
on a machine of 32 cores with a load of 25 to 60. Seeds were chosen before their runs, and no failed run was repeated.

**No run lost or doubled a count, counted part of a write, or hid an add, with up to two disks lost. No run failed on timing.** One history failed for a change in sets that no document states.
And `ledger doubts` twice listed more than phones were told.

## What is promised, and what checked it

| Promise | Checked by |
|---|---|
| With up to two disks lost, each count is the exact sum of the surviving writes | `--disks 2`, *two disks*, *two keepers* |
| Nothing saved is lost or doubled, a write is whole, reads do not go back, and all agree within 60 s | Every history, *mixed* |
| A clone's write counts whole or not at all | `--mix phones` |
| A side with no keeper makes writes safe, counts them on healing, and gives their writer no wrong current list | *No keeper* |
| A resumed sync reflects the phone's own writes | Its script |
| An edge shows the adds that it saved, across cuts, restarts and `grow` | *Own adds*, and the busy key's script |
| `status` names a keeper that a pact left out | *Pact* |
| A seal counts what is provably new, and reports the rest in doubt | *Seal* |
| Disks, unsent writes and stamps of `9cbd458` count exactly | *Upgrade* |
| Memory is bounded while cut off, and while catching up | Their scripts |

Not checked: `status` on a total that outlived three disks, seals of many writers, old backups, `retire`, two lost disks under writes with both edits and adds, and more than 12 edges.

## Random histories

`faults/independent/run`, eight at a time. The slowest agreement took 5 s.

| Options | Seeds | Calls | Passed |
|---|---|---|---|
| none | 731001 to 731020 | 108,566 | 20 of 20 |
| `--disks 2` | 733001 to 733020 | 114,777 | 20 of 20 |
| `--mix phones` | 732001 to 732020 | 105,310 | **19 of 20** |
| `--mix admin` | 734001 to 734004 | 22,657 | 4 of 4 |
| `--mix starved` | 735001, 735002 | 8,994 | 2 of 2 |
| `--mix wide` | 736001, 736002 | 11,001 | 2 of 2 |

### The failure: a safe write to a set does not reach a current phone

In 732009, `current_is_right` failed once. An insert into a `SET` was prepared on one side of a split, and committed at two edges on another. Both called it safe and showed it.
Seven seconds later, just as links came back, a tablet synced at one of them, was told that it was safe and current, and lacked the member. It had it 6 s later. No edge had lost a disk in that round.

It takes only one fault. Split six edges into ABC and DEF. Prepare a *delete* from a set at A, and commit it at D, which says safe and no longer shows the member. A tablet that syncs at D 7 s later is current, and still has it.
With `9cbd458` it does not. A first try, with five edges and a plain write at D, showed no difference, presumably since D kept that write's ledger.

This fits the rule that only keepers count, since a set is a tally. But the promises and the changelog state that rule's effect on devices for adds and counts, and the judge takes a safe write to a set for an edit.
Either the product, or the documents and the judge, must change.

### What `--disks 2` excuses

The 20 histories had 55 rounds with two lost disks, and none with three. So `nothing_lost`, `nothing_doubled` and `all_or_none` stayed on: each history made at least 1,593, 2,820 and 154 such checks.

**It excuses more than the writes whose every copy was destroyed.** It excused 442 safe writes over HTTP. For 305, the two victims were parted from all others from the write until their loss. For the other 137 they were not:
112 deletes, 17 inserts and 8 updates, and no add. An excuse ends when a surviving edge *shows* the write, and no read shows a delete, or an edit that was soon replaced. So a lost safe delete would pass, however long it had had to spread.
Judged again with those 137 required, all 20 histories still pass.

`--doctor` on 733001 caught 28 of 29 lies. It missed `keep_an_old_ad`, since `current_is_right` is left out from a second lost disk to the end of the next agreement.

## The four scripts

| Script | Result, in one run each |
|---|---|
| A resumed sync lists an ad that it capped | 0 of 32 phones did |
| A cut-off edge hides an add to a busy key | 0 of 60 adds were hidden |
| A cut-off edge grows without bound | 0 MB of growth over 140,000 updates |
| Catching up takes several times the data | A peak of 247 MB, with 233 at rest |

## Stories

These were written for this check on `faults/harness`, and are not in the repository. In most, every edge has a client of adds and stamps, phones roam, and each add goes to one busy key and to a base-4 digit of its own.
Every edge is read three times a second. At the end the busy key must equal the adds whose digit is 1, and each add must count unless the disk that took it was lost.

| Story | What happens | Seeds | Passed | The same on `9cbd458` |
|---|---|---|---|---|
| Two keepers | The third keeper is cut off for 1 to 7 s, and then the other two lose their disks | 1 to 8 | 8 of 8 | 2 of 2 fail: adds are hidden |
| Two disks | Two edges keep one link to the rest, perhaps one-way, and lose their disks 0 to 4 s apart | 1 to 7, 12 to 17 | 13 of 13 | 1 of 7 fails: seed 12 hides an add |
| No keeper | Phones reach caps at a side with no keeper. Power cuts and a lost disk follow | 1 to 5 | 5 of 5 | 1 of 1 fails: a capped ad is current |
| Own adds | Each edge reads back its plain adds, own stamps and others' stamps, through cuts, kills, power cuts and a `grow` to seven | 1 to 7 | **6 of 7** | 1 of 1 passes |
| Seal | A ledger loses three disks, under load on even seeds. An edge is killed in the seal. A power cut and a restored phone follow | 1 to 8, 10, 12, 14, 16, 18 | **12 of 13** | Not run |
| Upgrade | `9cbd458` takes writes in three-way splits. Phones with unsent writes, and then edges, are upgraded, one by one or at once. Old stamps are committed again | 1 to 7 | 7 of 7 | |
| Mixed | Writes of an insert and an add, random one-way cuts, and one lost disk | 1 to 4, 11 to 14 | 8 of 8 | 2 of 2 pass |
| Pact | Two keepers fold without the third. `status` must say so. One of the two is wiped | 1 to 4 | 4 of 4 | Not run |

*Own adds* and *mixed* passed on the old release too, so they have not been shown to catch its bugs. A first run of five stories on that release could not start its phones, because the check had paired the old library with the new Python wrapper.

**Own adds, seed 5: a stated limit.** Just after a cut healed, an edge that had saved six stamps of another edge showed 5, for under 0.2 s. The preparing edge had just shown 4. The promises allow that for another edge's stamp, and the story asked for more.
The changelog's "always shows the adds that it has saved" lacks that qualification. Plain adds and an edge's own stamps were exact in every read.

**Seal, seed 2: the story was wrong.** Every count was exact. Its lower bound counted twice an add that a phone had made in another ledger just after the loss, and so asked for 38 of 37.
Later seeds cap the published part at what had been sent by the loss. Nobody else has checked that change.

**`ledger doubts` and the phones disagree.** Three of the 13 seals left doubt. In seed 4 the report listed 24 updates, and phones were told of 22. In seed 12 it was 22 and 20. Each time one writer had one write more in the report,
and a key that the report names was one short, within its `missing_max`. A guess, not traced: a carrier handed over a write that its phone had already let go of as folded. The report never had less than the phones. (The guess [was right](bugs/doubts-beyond-the-phones.md).)
Seed 12 also lost one safe write that was folded in a split, 50 ms before all three keepers died. That is stop 3.

## Are the limits true?

| Limit | Verdict |
|---|---|
| 1: a replaced machine, or its thief | True. With the same keys, they send the same bytes. |
| 2: the lost total counts P's 5, or Q's | True, as long as totals travel without marks. Stop 3 states the price of changing that. |
| 2: a keeper has not heard the total | True. But the 3 s in which a keeper *has* heard a total of several ledgers are no impossibility. "Only saved" is a right answer in both histories, so this trades a false "safe" for a shorter wait. |
| 2: the count passes the total early | The two histories cannot be told apart, but they do not force "safe": "only saved" is right in both. They also cover only a carrier's batch, and not the other two causes that are listed. |
| 3: doubt after a seal | A true trade, and stated as one. |
| 4: an edge dies with another's disk | True. |
| 5: twins | True for one hash a writer. Its case "Two", of twins at different keepers, calls an update lost, though the stop begins by saying that both then count. One of the two sentences is out of date, or lacks a condition. |
| 7: a phone carries only 256 KB of edits | True of any bound, but the example shows it only for a phone that keeps the newest edits. For any other choice, the further edits must be just as likely to matter. It says nothing of removals. |
| 9: a machine restored with its witness | True. |
| An edge cannot tell whether a total has another edge's stamp | True. For its own stamp after a restart, or 1,024 stamps later, it is a choice: the edge once knew. |
| A call of over 32 KB counts in pieces | Not forced by a link that drops. Pieces could be kept, and counted when the last arrives. |
| Tokens do not add up; a write sent twice is two; a dead keeper looks cut off | True. |
