# Keepers that are late or away

**The problem.** Among 300 real edges at half the target's rate, a keeper on a slow machine received 1.2 of the 4 MB a second that it was owed. Its mates piled up 30,000 batches, and the cluster had not agreed 65 s after the last fault.
Among 1,000, keepers that came back from a power cut took "current" from all for 25 s. One of them sent its log of about 110 batches to stand-ins 1,290 times. On five edges, the slowest 1% waited 760 ms when one was killed, and 1,880 ms when one was paused.

## What multiplied the work

| Cause | Now |
|---|---|
| A batch went to a stand-in only once the live mate had answered, and only from among the 64 oldest and newest. Both keepers sent it, and again every 450 ms. | The first keeper sends it in the turn in which it comes. The other waits while that one keeps announcing third disks. The pause before a further stand-in doubles. A heap of due times replaces the windows. |
| A stand-in asked any keeper at once, and sent the batch to one that lacked it, which passed it on to both mates. | It asks the keeper that sent it, 150 ms later. |
| Both mates asked a late keeper about each batch, and both sent it. | The mate that had it first sends it unasked. The other waits while that one's batches keep arriving. |
| A question counted as lost after a second, though the keeper was working through earlier ones. | It is lost only if a later one has been answered, or none for a second. |
| A link's window is twice what a quarter of a second has acknowledged, so it shrank to its least beside an edge with long turns. | A straggler's pauses do not shrink it. |
| A keeper that started again sent its whole log to stand-ins, since its links to its mates were not up yet. | It gives its mates 3.2 s to link, and 9.6 s to answer. |
| The holder of a third copy sent 80 KB of marks every second to the keeper that lacked them. | Its first page has 64 marks. |
| A reset connection was no news for 450 ms. | The shell tells the core, and inquiries and third disks go elsewhere at once. |
| A carrier forgave a late keeper as soon as it answered. | One that it has no link to comes last for 32 s. |

## Leaving a slow keeper out

None of that helps a keeper that cannot read what comes. A pact already replaces batches by one book, so two keepers now make one without a mate that has made up less than a quarter of a full backlog in four rounds (`laggard.rs`).
The pact's own rules did not change: its model lets any keeper pledge or part at any time.

**One rule did rest on the timer.** A keeper took a late third copy while both mates answered, since they then could not be in a pact. It now also needs their word that it is not far behind.
