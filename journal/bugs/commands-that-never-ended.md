# Commands that never ended, or ended without doing their work

**Who found it.** Two independent checks of the operator's tools.

**How it showed.**

| Case | What happened | Cause | Fix |
|---|---|---|---|
| `seal-of-a-large-ledger-stops-every-command` | Every command waited for ever | Each posted the seals' totals, over 16 MB | Commands post no seals |
| `runbook-for-a-failing-disk-goes-in-a-circle` | `replace` advised `retire`, which waited | A refusal was taken for silence | A wait shows the refusal, and `replace` names the disk |
| `runbook-replacing-a-second-keeper-does-not-fold` | The step did not end the alert | A new disk must await both mates | The runbook says to replace both |
| `restart-after-an-old-interruption-restarts-nothing` | An upgrade restarted nothing | The note never expired | It lasts ten minutes, and only while no other edge has restarted |
| `undone-file-returns-with-its-edge` | A bad file came back with its edge | To apply the file in force recorded nothing | It takes a new number while an edge is silent |
| `new-edge-lacks-a-good-seal-key` | A counted stamp was called invalid | Only the key that seals was fetched | Every key that has sealed is, and the answer is `catching_up` meanwhile |
| `lone-edge-on-a-new-port-cannot-be-backed-up` | Commands went to the old port | Only `operator.toml` moved | `cluster.toml` and the roster move too |

**Wrong guesses.** One more than the file's number would tie with the silent edge's file, and leave the choice to their digests. So it takes two more.

**Tests.** The cases above.

**Cost.** While an edge is down, each `apply` of an unchanged file makes a version.
