# When may an edge erase a ledger that it no longer keeps?

## The problem

An edge erased its book in the commit in which it heard that the layout had taken the ledger from it. We argued that a seat moves only once every keeper is whole.
But the keepers say so before the vote, and nothing holds them to it until the layout arrives. And `retire --gone` does not ask them at all.

Four of 20,020 histories of `sim --changes` failed, and we knew of one more way to lose an add.

| Seed | Showed | It was |
|---|---|---|
| 3003427, 3017463 | An add is called safe, and one disk has it | Two edges shrink to one. The retired edge erased its copy before the other had heard that it was alone. |
| 3002382 | The same, as three shrink to two | **Worse.** Two keepers had a pact, and one of them retired. What the pair had was then on one disk, and the third keeper lacked it. Scripted, one lost disk then loses a safe add. |
| None | `retire --gone` of a live keeper, and the loss of its partner's disk, lose a safe add | We had called that two lost disks. It is one: the live edge still had the add, and erased it when it heard. |
| 3014679 | An edit that nobody was told of is lost | The check, [below](#the-check-that-was-wrong). |

We first guessed that the first row was a wrong check too, since one copy is safe in a cluster of one. But it has the same cause as the next two, and one rule ends all three
without any change to that check: **no edge drops a copy because of a layout alone.**

## Erasing the book

| Option | Verdict |
|---|---|
| Have the command ask the keepers again after the vote | The edge erases its book before that. And an edge whose seat only moves has no command watching it. |
| Forbid pacts while a seat moves | Closes one window, but not that of `--gone`. A keeper that dies during a move would also fill its mates' disks. |
| Keep the book until the keepers say that they are whole | One bit, but a keeper that was left behind by two edges that are both gone believes that it is whole. |
| Keep it until two keepers have counted as far as each of its marks | Chosen (`ledger/given_up.rs`). It needs no argument about how the layout came about. |

The marks go in pages of 4,096. By arithmetic, the busiest ledger's 280,000 come to 5 MB for each keeper, once for each move. A retired edge has not handed over while it has a book.

Batches had the same hole. A retired edge let go of one as soon as any keeper called it folded, though that keeper may have folded it on this very edge's word. It now asks every keeper.
It also forgets what a peer has said once that peer starts again, as a keeper does.

## Getting the updates back

Keeping the totals does not put them back. Say that A and B folded `x` without C, A is given up, and B is wiped. B and C cannot know of `x`, and go on to fold `y`.
A has totals with `x`, and they have totals with `y`. Phones have meanwhile sent some of `x` again, so the overlap cannot be subtracted either. Only the updates themselves can be merged.

| Option | Verdict |
|---|---|
| The keepers adopt A's totals | Possible only until they fold anything new, which under load is at once. So it is not enough, but it is kept for what the last row misses. |
| The keepers fold nothing until A returns | `--gone` says that it will not. Their disks would fill. |
| A keeps every batch that it folds while a mate is behind | Exact, but a dead keeper again fills its mates' disks: 354 MB in [one short run](dead-keepers.md). |
| The same, up to a bound | Chosen (`ledger/reserve.rs`): the first 16 MB, or 65,536 batches. |

The reserve costs nothing until a pair folds by itself, and is deleted when the third keeper has caught up. An edge that gives up the ledger carries it to the keepers like any other batches,
so they count it once, whatever they have folded since. It replaces a rule that did the same for the five seconds until the next checkpoint.

An edge may have an update only in its totals: beyond the reserve, or because all three keepers had folded it and the other two have since lost their disks. A keeper then adopts those totals, as it would a mate's,
if it has folded nothing that they lack. That is so of a ledger that knows it is destroyed, since it folds nothing. It may not while its two mates could make a pact, because they might fold something without it,
and the two states would never merge.

**What is left.** Otherwise the keepers cannot count that update. Phones still bring their last 65,536. The edge keeps its book and never says that it has handed over, so `retire` does not stop it.

## Between leaving and handing over

Seeds that are drawn as usual seldom put a fault beside a change. So we also ran a variant of `--changes`, not kept, with at most about five edges, more pacts, and a fault and six writes within half a second of each new layout.
It is also several times cheaper. One history in 28,000 reset a phone for an edit that was still on a retired edge. That edge had been given up, so the reset was right: `--gone` says not to wait for it.
But the layout did not tell it from an edge that had retired in good order and was cut off before it handed over. A phone was then reset, and its reads went back, after one lost disk. A wiped edge did not wait for it either.

So there is one more stage, `handing_over`, and roll calls and edges that catch up wait for any edge that is in it. A last vote ends it, once the edge has handed over or is said to be gone. The set of refused certificates would have
saved that vote, but an edge that is given up must keep its certificate, to hand over if it returns.
Our first version failed twice in 4,000 such histories: the command ended when only the retired edge had heard the result of that vote. It must now hear from two keepers under the new layout.
The second failed once in 4,500: a new edge asked the retired one, and took its answer for the cluster's state. A retired edge's answer now vouches for nobody.

The simulator now allows a reset for a safe write that was left only on edges which are past that stage. It still requires the write in the end.

## The check that was wrong

In 3014679 a retired edge said that it had handed over. A fault then swapped its disk for a backup, which held an edit whose only copy an earlier fault had destroyed. 56 ms later, before the edge had started on that disk,
the administrator acted on the answer and threw the disk away. The simulator required the edit, since a retired edge's disk excuses nothing. But no code had ever run on that disk.

Now the discarded disk excuses a write only if it was put in after the edge last said that it had handed over, and faults had already taken the write from every edge. A backup that comes earlier is still required,
and one test plays both orders.

## Waiting for a second dead keeper

`retire --gone` gives the edge's seats to others, and a new keeper must hear all its mates, since any of them may have folded something under a pact. So a second dead keeper of the same ledger holds the command up.
That is right, but it said only that some ledger was not whole at four edges. It now names the edge that does not answer, and the two commands that end the wait.
