# Webhooks

## The problem

A service that must act when a campaign reaches its cap had to hold a stream or a threshold read open, and missed whatever came and went while it was down. It wants a call: at least once, under a key that is
the same from every edge, though the calling edge is lost and the receiver is away for days. Only an administrator may name or see the address.

## What an event is

A row that enters a view. SQL already says thresholds, so there is no new syntax, and the file's version id stays. The key is a hash of the webhook and the row, because edges share nothing else about a crossing:
each sees it at another time, and at another count. A raised cap is another row, so passing it is another event. A row that returns unchanged is the same event. Numbering returns would take agreement on how many there were.

## Options

Only the chosen ones were built. The others were judged on paper.

| Who sends | Why not |
|---|---|
| A command beside the cluster, like the exporter | One more process to keep alive, and its queue needs a replicated disk of its own. |
| Every edge | 300 requests for each event. |
| The view alone is the queue | A row that leaves while the receiver is down is lost, and a restart repeats every row. |
| A hidden table of events, replicated as edits are | Every edge pays memory and gossip for each event, and phones would carry those edits between edges. |
| An elected sender | The minority side of a partition is silent, and a live sender that cannot reach the receiver keeps its office. |
| **Three senders with queues that merge, which take turns by time** | Chosen. Time decides only how many repeats there are. |

The senders are the electors, since those lie in different failure domains and are replaced by the cluster when they fall silent. The price is that a row which only other edges ever show is no event.

| Where the address lives | Why not |
|---|---|
| The SQL file | Any token can fetch it. |
| Only on the senders | Losing them would end the webhook silently, and a wiped one must ask even in a cluster that has none. |
| The charter, encrypted under the seal key | Each rotation would have to encrypt it again. |
| **The charter, left out of its JSON** | Chosen. No present or future route can show it by forgetting to redact, and `POST /v1/charter` cannot set it. |

The queue is a SQLite file beside the core's, and senders talk on a connection of their own. So the core's commit and its messages are as they were, and memory does not grow with a backlog. The simulator does not see any of it: real processes test it.

## What went wrong on the way

- A restore saves its plan as JSON, so an interrupted one would have dropped the webhooks. It now takes them from the snapshots.
- At first a sender stood back when it heard of a delivery that was new to it. Two senders that drain one backlog in step can each find the other's deliveries old, and post everything twice. An offer now says whether its sender is delivering.
- An HTTP client's error can name the host, and operators read `status`. Only the error's kind is shown.
- One huge row would have exceeded an offer's size, and blocked the copying of all later events. An event now has at most 1 MB.
- Gauges with a label for each webhook do not exist in a cluster without one, and the test that every alert's metric exists failed. They are now taken over all webhooks.

## Numbers

One run each, of a debug build. Five edges and a receiver in Python shared two cores of a crowded machine. The receiver checked each signature with the package `standardwebhooks`.
In each run it got exactly the expected rows, each under one key.

| Run | Events | Requests taken | Also |
|---|---|---|---|
| Calm | 40,000 | 40,000 | A single event took 0.2 to 0.4 s. The burst took 33 s, and 15.8 s of CPU at the first sender, 2.8 s at each other one, and under 0.4 s elsewhere. Queues had 13 MB. |
| 10 KB rows, with the receiver down until the queue was full at 3,329 | 4,500 | 4,557 | Queues had 37 MB. Senders had 90 MB of memory, and other edges 82. |
| Ten kills, five wipes and five pauses of senders, with the receiver down now and then | 20,000 | 20,169 | |
| Edges of `359c24dc` upgraded one by one, with the webhook added after the second | 200 | 200 | The earlier `status` read the mixed cluster. |

Each request takes a thread, which is simple, and enough for thresholds: eight at once over a 50 ms round trip is 160 events a second, whatever the CPU does.
