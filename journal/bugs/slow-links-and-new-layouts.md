# Open: on a slow link, a change of the layout delays an edge that is catching up

*The hellos are now paced, and both tests are scripts: see [seeds to scripts](../seeds-to-scripts.md).*

**How it showed.** In [the last sweep](last-runs.md) of `sim --changes --slow-links`, on links of 10 KB/s. No answer was wrong, and given longer each history agrees. We counted each link's bytes by kind of message.

**Hellos.** In seed 97500088 an edge was still catching up 30 s after healing, and all agreed at 34 s. An edge answers with a hello each message that was sent under another layout (`on_other_era`), and nothing paces that.
A backlog of such messages, a fifth of them duplicated, drew 670 hellos in 2 s. That was 255 KB, and the answer that the edge needed waited 25 s behind them.
*Test:* `known_issue_hellos_fill_a_slow_link_when_the_layout_changes`. One such hello for each peer in a round should do.

**Answers.** In seed 97510122 a `grow` had not ended 90 s after healing, and it did about 15 s later. It waited for a replaced edge, whose link from a mate was full for most of that time.
The layout changed five times, and an edge that is catching up asks afresh under each, since a peer vouches only under one layout. We infer that most of those bytes were sent twice.
In seed 97502370 we saw nine answers thrown away so. They were large for [another reason](first-page-sent-again.md).
*Test:* `known_issue_an_edge_on_a_slow_link_catches_up_afresh_under_each_layout`. A fix would keep the data of an answer that a new layout has voided.

**Not fixed.** We found both after the last fixes, and tried neither. Both tests replay seeds, so any change to the edges' messages will need new ones.
Three of 5,000 such histories fail, and four did at `99c08da`, before the last fixes. Neither path is new.

## At an earlier commit

At `99c08da`, seeds 97500731, 97511272 and 97512250 agreed after 32 to 35 s. **Seed 97511997 took 151 s, where 60 are promised.** No answer was wrong.
There one edge sent another 1,639 hellos in 40 s, and from some point each drew about 750 bytes of replies. The link back fell 94 s behind, and until it had drained, the first edge listed its mate as behind. We do not know whether their reads agreed sooner.
Those seeds now play other histories, but neither the hellos nor the replies have been paced since.
