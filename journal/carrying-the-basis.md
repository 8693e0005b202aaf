# A phone carries the rows under its list

**Completes** [removals-beyond-the-bound](removals-beyond-the-bound.md).

## The problem

Beyond 256 KB of edits, a phone dropped only derivations whose every dot its edge had. Four kinds of removed row stayed: one that rests on an edit which the edge lacks, one that only the edge's SQL leaves out,
any of a view whose SQL the edge lacks, and one that is counted up to a cap which only the phone's side has. `crossing --seed 930510` kept 150 of 3,000 imported ads under an ended contract. Guesses had made reads go backward.

## The design

- **Gathering.** An edge says when it has unsettled edits that it cannot give. The phone then names the dots of its derivations, and is given the unsettled table rows among them, encrypted, with every rank and dot, and without payloads.
- **Review.** At an edge that lacks edits, the phone sends those rows and the keys that it asks about. The edge reads its tables as if it had merged the rows, and derives the carriers under those keys alone, with their bounds. It stores nothing.
- **The phone decides.** In one edition, a derivation goes unless the preview has it, or one that is alike. Under a later file, the phone works out the new view from the preview and its own counts, and drops the keys that this lacks.
- **An edge that lacks the file** is given it, encrypted, and previews the *phone's* edition.

## Options

All but the chosen ones were weighed on paper.

| Option | Why not |
|---|---|
| Carry every unsettled row of the view's tables | Exact, but grows with an import of which the phone lists nothing. |
| Merge into a scratch replica, and publish the view | The least code, but a whole derivation of the view for each phone and each sync. |
| The edge names the rows to drop, as first sketched | A row that is dropped for a count returns on the first side, which lacks that count. The counts must travel. And the edge lacks the phone's counts, which a lowered cap needs. |
| The edge judges by its own view when the phone has a later file, as first sketched | The later file may be the wider. The row would leave for an older write. |
| The phone sends its plan | It could then query tables that it may not read. |
| Start from the carried rows, and derive all that they touch | One contract may have a million campaigns, so a page has no bound. |
| Encrypt each row by itself | About 100 bytes a row with tag and padding. Excerpts of some 64 rows take 18. |
| Delete the earlier rule | Edges of 0.1.0 have no preview, and frozen transcripts require today's phone to follow them. It also judges settled rows with no upload. |

## Costs

One run of `imported_rows_leave_under_an_owner…`, in a test build on a crowded machine, with 10,000 imported rows of 200 bytes:

| | Requests | Up | Down | At the edge |
|---|---|---|---|---|
| Gathering, once | 2 | 0.8 KB | 183 KB | 15 ms |
| Each review | 7 | 234 KB | 284 KB | 50 ms |

A phone that carries every edit asks nothing. Nor does one whose edge has heard from every other that the edits have arrived. An edge of a large cluster cannot hear that, so phones there gather until a bulk edit has settled.
To go by calm alone would miss an import in the seconds before a split is noticed. One question may look at 64 MB, and its bytes and work are charged to the subject's account for relays.

With six real edges, `faults/independent/crossing` passed at the first try on seeds 930508 to 930510, which had all failed before.

## Found on the way

- The first version showed a download and then gathered. A link that dropped in between left rows that no edge could judge. The last piece now waits in memory, and one of over 32 KB is staged first, so that a drop does not cost it.
- A row may be edited between the download and the gathering, and its old writes are then gone. The edge says so, and the phone downloads again.
- A phone offered its edits only until an edge had once said that they were too few. After a download had started again they could suffice, and it had no basis for them. The test of syncs that break off found that.
- The random graphs found a panic in the preview of a view with two lookups.
- Random history 1103 dropped a row that the merge lists. The phone had discounted a new derivation for a shadow that only it knew, though the unsent winner joins as well.
  History 729 was the test's fault: it took a sync for current by the last reply alone, which spoke of only one relation.

## What is still wrong

Each is in [the known issues](../docs/known-issues.md). In each a row stays, and none goes backward.

| Fault | What a fix needs |
|---|---|
| A row of a slice has four or more memberships, or the claims have changed | The dots of every membership, or an edge that judges by the earlier token. |
| A later file tests a long value that was left out | To carry payloads twice, or to have the phone send its own copy, checked against a hash in the excerpt. |
| A later file leaves out a row whose key no single derivation has | A phone that can hide a row of the view, and not only a derivation. |
| A preview exceeds its budget | Questions that resume in the middle of a table. |
| The edge gives no basis, or cannot open it | Excerpts in the same reply as the last piece, and no pace on them. The phone shows the list all the same, since an old list would be more wrong. |

A row that the edge's side has joined with a row under no row of the list is judged by the edge's copy of that. That is [stop 7](../docs/promises.md#where-the-promises-stop), with a test of its two histories.

## Whether the rest are wrong answers

An independent check ruled that they are lags. The brief lets removals lag, and the proposal for exact counts put the whole of this case under its impossibility C, which was accepted.
They are accepted, and not proved impossible, so they stay listed and are no stated limit. One would be a wrong answer if the phone were called current, went backward, or stayed wrong after healing. Only one has a test of that.
