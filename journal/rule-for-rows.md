# The rule for rows

**The problem.** `cd8b256e` ranks a key's writes by a count of *lives*, and an update names no insert. So a delete beat inserts that it had never seen, an update could remove a row or land on a rival's, and a restore left lives that beat every later write. Ten independent cases showed it, most with no fault. A second rule kept the 32 latest inserters. It lost the 33rd, and its bytes were unreadable to `cd8b256e`, whose edges, phones and exporters then dropped rows.

## Chosen

**The latest birth wins whole. An update or a delete names the birth that it saw.** An insert's time is its clock, or one more than any birth that it has seen. Each column has its own time.

**An update has only its own columns, and waits if its insert has not come.**

**The bytes are those of version 11, with a tail that it skips.** Each write also has the life that version 11 would have given it. A state keeps two winners, one by birth and one by life, which is still a lattice. They differ only after a conflict. Nothing is rewritten by the migration.

| Option | Verdict |
|---|---|
| Exact add-wins | Cannot be bounded: a delete may have seen any subset of n inserts, and any may be sent again. |
| An update carries its whole row, as the design review proposed | Smallest state. But an update after a refused insert brings that insert in, and one after a restore brings the undone row back. |
| The birth's time as the life, so that the old merge gives the new rule | Old edges refuse a life that leaps by 2^25, so a new phone could not sync with them. And an old phone's insert, of life 1, would lose to every earlier new one. |
| Rank old writes by birth too | An old writer's time begins again with each life, and an old edge's clock has whole seconds. A delete and an insert in one second would lose the insert. |
| Translate old writes at the edge that takes them | The result depends on that edge's state, so a retry, or the exporter, would translate otherwise. |
| Turn the rule on once every edge is upgraded | Phones stay old for years, so the two forms must meet anyway. |
| Let an insert over a row be an update of every column | It would keep concurrent updates, as version 11 does, but lose to a concurrent delete. Keeping both is not associative without keeping deleted values. |
| The restore's number in a birth | A phone that has not heard of the restore would lose to earlier writes. With thin updates the edges need none. The exporter reads the rows again instead. |

## Reports

The edge that takes a write compares it with its row, and names those with no effect in its reply. That covers keys that the writer may not read. A call whose insert is overruled is declined like one that a policy forbids, and finally so once every edge has the winner.

Whether a winner had *seen* a write cannot be stored exactly either. An insert names the birth that it replaced, skipping its own writer's, and the first of its line. That tells all but long lines of several writers. So a phone can report an insert that loses after its sync, from a record of 25 bytes on disk. For an update that is sent again nothing tells, and it is reported only if the winner's clock is ahead: a false report would have the application undo a later edit.

## Lines

A parent and a root do not tell whether a rival had seen an insert, once the row has been saved twice more. A device then missed a loss after its sync, and after a lost reply reported a sale that had counted.

So an insert also carries a *line*: for each of the last 16 devices that it descends from, the time of that one's last insert. It never decides which row shows.

| Option | Verdict |
|---|---|
| The last n births | A server that saves a row 100 times pushes everything out, and each such row pays for all n. |
| A Bloom filter of all births | 32 bytes miss a third of the losses after 100 saves, by the usual formula, and no rule can be stated. |
| The losers, noted at the merge | An edge may meet the loser only after the winner has been saved again. |
| **One entry for each device, and none for servers** | Taken. Only a device asks later, and only about its last insert. A first insert pays nothing, a row that only servers replace 3 bytes, and any row at most about 130. |

Where a line does not reach back, nothing is reported, since a false report doubles a sale. The exception is a winner that is or descends from a row of `cd8b256e`, whose edges report nothing when a write comes.
The lines follow the tail of a state, so earlier programs skip them, and the storage version stays.

## Wrong guesses

- **An old insert that has beaten a delete can be stored in the later life.** It then seemed to have seen what it had not, and beat an old insert that version 11 keeps. The mixed model found it.
- **A parent's time names it.** Behind a fast clock all rivals have one time.
- **A download replaces a version in one step.** It may remove first. The device then forgot its insert at any update by another, which the stricter judge of `faults/independent/rows` found.
- **Only an old insert needs the old order.** So does a new one on top of it, whose writer never learnt the times of earlier lives (`late-delete-of-a-row-from-before-an-upgrade-takes-its-successor`).
- **A writer has seen its own earlier inserts.** Not once its slice has changed (`phones-second-insert-loses-to-its-first`).
- **One parent is enough.** Forty saves by one offline phone hid the fork.
- **A current edge that lacks a folded write has dropped it.** Only if an old edge made its state, and it reaches every other.

## Checked

`lattice/tests/lattice/row_state` plays every history of five writes by right clocks and of four by wrong ones on the shipped type, with every subset seen and every subset delivered. It does the same for four writes beside a copy of version 11's rule.
`upgrade-under-row-writes-loses-nothing` and `rows-stamps-and-backups-of-cd8b256e-open-whole` use that release's real programs and folders.

## What it costs

- A row has 2 more bytes, or about 18 if it has replaced another. An update has about 11 more.
- An insert over a row now drops updates that were made apart, as in an ordinary table. Version 11 kept the later ones.
- An earlier insert goes when a later one is deleted, as it would have at one server.
- A prepared update is a further version of its key, until a sweep or the ninth. A commit of a stamp with such rows takes one more turn of the core.
- An update whose insert never comes stays until its key is inserted again. An edge keeps 64 of those for a key.

## Left

- Beside old edges, an insert by a clock that is over a second behind can lose to the row that it replaced, if an old edge has merged the delete away and that row comes again.
- An old edge merges by the old rule, and today's exporter by the new. And an old update lands on its insert only if it comes before a later life has pruned it. So the exporter [compares its rows with the edges'](comparing-exported-rows.md).
