# "Current" as one list of watermarks

**The problem.** Independent checks found five ways in which a page was called current while it lacked safe writes, [each after one ordinary fault](bugs/current-without-the-data.md).
Two functions decided: one for an edge's own pages, and one for the dates of its reports. Each had its own list of sources and excuses, and neither knew of books or of carried batches.

## The options

| | For | Against |
|---|---|---|
| A cure for each case | Small | A sixth source would again be added to one list of two. |
| A watermark of what two keepers had, with no excuse for silence | One check, without exceptions | A side of a split is never current, which takes back a promise. A write that only carriers hold is not covered, and that was one of the five. Not built. |
| **One list of watermarks, which both pages and reports read. Only silence excuses.** | Keeps the promises. Of 525 simulator scripts, one needed a new setting. | Silence is still an excuse, so it must mean silence. |

## Carried batches

A carrier's watermark cannot simply move on when a keeper has the batch. A reader may hold that keeper's report of a moment earlier for 4.8 s more.

| | |
|---|---|
| Hold the watermark for 4.8 s after every delivery | Exact, and no edge is ever current beside roaming phones. |
| Reports carry the longest recent delivery, and readers subtract it | Exact. But the worst delivery among 1,000 edges would come out of a margin of 0.8 s. Not built. |
| **Hold it only after a batch has been owed for 1.5 s** | That is how long its client waits for a keeper's answer. A quicker one is owed from its arrival at the keeper. |

A batch is owed from when its keepers began to answer. Dated by its arrival, each healing would cost all edges 5 s more, however small the backlog.

## A keeper without its mates

Its published batches are on two other disks, so their holders take them to the mates. We chose that over links from each watcher to each excused keeper, which would not help the mates, and would have every dead keeper dialled by 18 edges.
The keeper asks for it in its answer. A carrier that went on by itself, whenever a batch stayed unfolded, would send a slow keeper everything twice.

## Retries

A fixed ration for each edge grows with the cluster: 150 edges allowed 750 retries a second beside 140 returns. Hellos now say whether their sender is current, and the ration is a twentieth while most neighbours are not.
We did not tie it to the edge's own slowness. A busy test machine would then end syncs stale that a second's wait makes current.

## Measured

One run each, on a machine that was doing other work. 150 real edges share three cores, and 140 phones return a second. Six edges then run for 20 ms in each 1.6 s, for 15 s.

| Share of pages that are current | Before the fault | In its last 5 s | 0 to 2.5 s after | 2.5 to 7.5 s | 7.5 to 27.5 s |
|---|---|---|---|---|---|
| `2645536c`, with the ration of five a second | 100% | 0% | 0% | 0% | 0% |
| `10297f3b` | 100% | 66% | 56% | 92% | 100% |

Other changes lie between the two, and the machine was busier in the first. Nothing was run above 150 edges, so the 150 backward reads among 1,000, and the 300 edges that did not agree, stay untraced.

## What it costs

- After a backlog of carried batches, no edge is current for up to 10 s longer.
- While a keeper awaits the book of a mate that answers, its watchers are not current until they have another contact.
- A keeper that has lost the links to both mates is not current until one is back.
- An edge that is late with a layout takes "current" from its members until it has that.
- In a fault that leaves most edges stale, more syncs end as not current, where they used to wait it out.

## Wrong guesses

- That a new keeper whose mates are silent must not be current. It is on a side without that ledger, like its neighbours, and a script said so.
- That a mate's hellos show a broken link in time. If only the keeper's own messages are lost, they go on saying "I hear you" until the mate has excused it. Acknowledgements stop at once.
- That an edge which is away is a source while its link is alive. Behind its own backlog its hellos come too seldom for that, though it is never silent.
- That a lone keeper may tell its watchers to go elsewhere at once. In a split each seems cut off from its mates for two rounds. With that, one edge of 102 was 0.3 s short of current at round trips of 500 ms, where there is no margin.
