# Mistakes that passed in silence

Each was reproduced with the real command first, in `cli/tests/cli/mistakes.rs`.

## An edited SQL file

`cluster up` said "Ready: 3 edges serving app.sql", and ran the version on its disks. The only hint was in each edge's log.

To fail would leave the user stuck: `apply` needs a running cluster, which then needs the old file. So `cluster up`, and `serve` alone, apply an edit with the same
checks as `apply`, and fail only if those do.

What is an edit? "Not the file in force" is wrong, since a restart with the first file would undo every later `apply`. "A file that the cluster has never had" misses
an edit that is undone. So the folder keeps the file of the last start. A known file is applied only if that one is still in force, which shows that no `apply` has come between.

`cluster up` also starts its edges with that copy. Before, `cluster grow` hung if the file had been edited meanwhile: an empty edge with an unknown file cannot join.

**`serve --cluster` neither applies nor fails.** An edge that was down during an `apply` rightly starts with a file that its disk has not seen. To stop would make each restart
after an early edit an outage, and to apply would let a file on one machine change the cluster. It serves the version in force, and `status` names it until the file is applied.

## A misspelt role

`token` worked from the cluster's keys alone, and knew no roles. Asking an edge each time would make minting need the network. So the folder keeps a copy of the file in force,
and an edge is asked only about a role that is not in it. A role that was removed from elsewhere can therefore still be minted; its device then says so.

## A device that may not read

A device left out of its sync whatever its role might not read, so that the rest would get through. It then found nothing left to download, and called that current. Now it is
not current, but *denied*. That is no error, because its writes and other views do get through, and an old game may live so for months. Nor is it plain "not current", which
has the device try edge after edge for 30 s.

## Found on the way

`apply` took an edge's place in a list for its seat, so it failed in any cluster whose edge 0 had retired. `serve` alone ignored `--listen-peers`.
