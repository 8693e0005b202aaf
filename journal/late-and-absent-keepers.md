# Keepers that are late or away

**The problem.** Among 300 real edges at half the target's rate, a keeper on a slow machine received 1.2 of the 4 MB a second that it was owed. Its mates piled up 30,000 batches, and the cluster had not agreed 65 s after the last fault.
Among 1,000, keepers that came back from a power cut took "current" from all for 25 s. One of them sent its log of about 110 batches to stand-ins 1,290 times. On five edges, the slowest 1% waited 760 ms when one was killed, and 1,880 ms when one was paused.

## What multiplied the work

| Cause | Now |
|---|---|
| A batch went to a stand-in only from among the 64 oldest and newest. Both keepers sent it, and again every 450 ms. | The first keeper sends it when the live mate has it. The other waits while that one keeps announcing third disks. The pause before a further stand-in doubles. A heap of due times replaces the windows. |
| A stand-in on which totals rested sent all that it carried of their ledger to further stand-ins, whose totals then waited too. | It first asks a second keeper by name, which nearly always has the batch. |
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

Six simulated edges, 50 batches a second for 40 s, with windows scaled to match. Seconds from the end of the load until nothing is unfolded:

| The third keeper | Sent every batch | Left out |
|---|---|---|
| reads 20 bytes a millisecond, under half of what comes | 113 | 42 at first, and under 30 today |
| takes 1.2 s for each turn | 73 | 20 |
| reads 40 bytes a millisecond, nearly enough | 5.4 | 14.6 |

The last row is the price: a keeper that would just have made it now waits for the book. The window's fix alone took a keeper with such long turns from 49 to 41 s, after 20 s of load.
A keeper that was cut off for 20 s is level 1.5 s after the healing. It is sent 915 bytes for each batch, against 891 in calm weather, and 1,000 batches caused 1,060 copies to stand-ins. With only one keeper on the other side it is 2.6 s, and with none 2.1 s.

## Phones

- A hung edge's kernel still completes TCP's handshake, which shows the round trip. So a first attempt waits 0.6 s plus that time for TLS, in place of 1 s. An edge therefore holds a connection for admission for 500 ms, in place of 750.
- An edge that has just started held every sync until it had caught up, which takes 1.4 s under load. It now holds twelve, and tells the others to go elsewhere.
- Its mates redialled it only when their backoff ended, or TCP's. They now dial when it has dialled them.

## Wrong guesses

- **That the stand-in should get its copy in the same turn as the live mate,** to save a round trip. Among 300 real edges, 61 of them stragglers, that build sent 2.6 million copies to stand-ins before the first fault, against 470,000 on somewhat better machines. Totals rested on a receiver 563,000 times, against 42,000.
  Each such copy was the only other one, so its stand-in owed it to the keepers, and sought a third disk for it. That is read from the code and the counters. Twelve simulated edges send as many copies either way, and the question by name saves them only 2%.
- **That duplicates were dear to decode.** One costs about 10 µs. Cycling retries to a silent mate costs under 1% of a core. Both stay.
- **That the pause before another stand-in could be a multiple of the last detour.** Seed 445 then stalled for 48 s. It doubles from 450 ms.
- **That the batches alone swamped a very slow keeper.** At 8 bytes a millisecond it never caught up, with or without a pact, since the holder's pages of marks filled its link.

## What is left

- **Two slow keepers of one ledger still multiply copies.** Twelve simulated edges take 100 ms a turn, and two keepers 600 and 1,200 ms. Then 750 batches cause 3,934 copies to stand-ins. With one slow keeper they cause 750.
  The likely cause: overdue totals take their batches to every receiver, and each of those seeks a third disk of its own. The keeper could tell every holder that a batch has its three, as it tells its mates.
- A pact's first fold is still one turn, however many batches wait.
- A laggard counts the batches that it is not sent only when it has the book, and it is not current until then.
- No test reaches the rule that a laggard takes no late third copy. It needs two wiped keepers beside a slow one.
