# Why a row is in a view: walk the plan, record nothing

The starting design does not cover this. Nothing here was timed against another option.

## The problem

"Why is this ad not showing?" is the question that an operator asks most, and it is about a row that does not exist.

## Options

1. **Read the row's dots.** A derivation already names the writes that it rests on. That was our first guess, and it explains only
   rows that are there. It also knows nothing of tallies, which are tested above the cut.
2. **Have each operator keep what it rejected.** It costs memory and time on every edit, for a question that is asked a few times a day.
3. **Evaluate the plan again, from the top, with the key in hand.** Chosen. Each operator passes down the values that are wanted of
   its inputs, so Pinecrest's question reads two rows and one count.

A row that fails a test is followed on, marked. Otherwise an operator would switch a contract on, and only then learn that the cap is
reached too. A row that is missing ends its trail, since there is nothing to follow.

## What it costs, and where it stops

A key that is no prefix of a table's key needs a scan, and a product needs all its pairs. So a question may look at 100,000 rows, and then
says that it gave up. Whether the row is showing is read from the view itself, and is right even then.

It is a second evaluator, which could drift from the first. So the 2,000 random graphs ask it about several keys after every step, and its
trails must end in exactly the naive evaluator's rows.

It shows a view's inputs, which a grant on the view does not cover. So it needs a grant on each of them.
