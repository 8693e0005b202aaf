# Undone file returns with its edge

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** A bad SQL file, under which capped campaigns are listed, is saved at edge 0, which is cut off and then dies. `apply` fails: "has not spread". The operator applies the good file again, as the guide says. That succeeds: "in force at 2 edges. Those that are down take it when they are back: [0]". Edge 0 comes back, and the bad file is in force at every edge, with no rival, and `status` is well.

**Cause,** from reading. `Versions::propose` (protocol/src/charter/versions.rs) records nothing if the answering edges have the file in force. Edge 0 has it as superseded, which wins the merge. `run` (cli/src/operator/apply.rs) promises for silent edges regardless.

**First fix.** The file in force took a new number whenever it was applied while an edge was silent, and later only if most edges answered. That was a regression: a deploy script's repetition outranked a later file that a minority took, even one that revoked a grant. We found that by reading the fix.

**Fix.** `apply` notes beside the profile which version it last handed over, and while some edge does not answer, ranks the next file above that. So an undo wins, and a repetition changes nothing. A mended file now also wins over a bad one that had not spread, where a digest used to decide.

**Not chosen.** To make the repetition a rival that ranks lower: no number lies between a version and its successor, and earlier releases merge by number. To have a minority's file skip many numbers: it would outrank the majority's later changes.

**What is left.** An undo from another folder is taken for a repetition. No edge and no command can tell these two histories apart, since the two steps share no message and no file:

1. Ann applies B at edge 0 alone. Bob then applies A, which is in force, at edges 1 and 2.
2. Bob applies A at edges 1 and 2. Ann then applies B at edge 0 alone.

B wins both. Bob is told that edge 0 keeps a later file if it has one.

**Tests.** The cases `undone-file-returns-with-its-edge`, `repeated-apply-undoes-a-later-revocation` and `repeated-apply-outranks-a-minoritys-revocation`.

**Cost.** One small file beside the profile.
