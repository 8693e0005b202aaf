# On a slow link, a change of the layout delayed an edge that was catching up

*The hellos are now paced, and both tests are scripts: see [seeds to scripts](../seeds-to-scripts.md).*

**How it showed.** In [the last sweep](last-runs.md) of `sim --changes --slow-links`, on links of 10 KB/s. No answer was wrong, and given longer each history agrees. We counted each link's bytes by kind of message.

**Hellos.** In seed 97500088 an edge was still catching up 30 s after healing, and all agreed at 34 s. An edge answers with a hello each message that was sent under another layout (`on_other_era`), and nothing paces that.
A backlog of such messages, a fifth of them duplicated, drew 670 hellos in 2 s. That was 255 KB, and the answer that the edge needed waited 25 s behind them.
*Test:* `known_issue_hellos_fill_a_slow_link_when_the_layout_changes`. One such hello for each peer in a round should do.

**Answers.** In seed 97510122 a `grow` had not ended 90 s after healing, and it did about 15 s later. It waited for a replaced edge, whose link from a mate was full for most of that time.
The layout changed five times, and an edge that is catching up asks afresh under each, since a peer vouches only under one layout. We infer that most of those bytes were sent twice.
In seed 97502370 we saw nine answers thrown away so. They were large for [another reason](first-page-sent-again.md).

**Fix** (`edge/outdated.rs`). The asker remembers its open questions, and takes the edits and batches of their replies, though the era has changed. Such a reply counts as no answer.
The peer that was sending keeps its turn. It finishes a page, and an answer if what is left of that is less than its edits and batches.
We did not keep a mate's book from such an answer. A keeper that has a book without having covered its mate is a state that no rule was written for. So a large book is still fetched afresh.

**Test.** `what_an_edge_on_a_slow_link_has_fetched_outlives_new_layouts`. One change used to double the 2.2 MB that were sent. Three now add under 1%.

**Cost.** A flag in each question. If either end is of `2c0f1acd`, the edge begins afresh as before.

## At an earlier commit

At `99c08da`, seeds 97500731, 97511272 and 97512250 agreed after 32 to 35 s. **Seed 97511997 took 151 s, where 60 are promised.** No answer was wrong.
There one edge sent another 1,639 hellos in 40 s, and from some point each drew about 750 bytes of replies. The link back fell 94 s behind, and until it had drained, the first edge listed its mate as behind. We do not know whether their reads agreed sooner.
Those seeds now play other histories, but neither the hellos nor the replies have been paced since.
