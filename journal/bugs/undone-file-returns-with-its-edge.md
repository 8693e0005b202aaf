# Undone file returns with its edge

**Who found it.** An independent check of the operator's tools, at `2c0f1acd`.

**How it showed.** A bad SQL file, under which capped campaigns are listed, is saved at edge 0, which is cut off and then dies. `apply` fails: "has not spread". The operator applies the good file again, as the guide says. That succeeds: "in force at 2 edges. Those that are down take it when they are back: [0]". Edge 0 comes back, and the bad file is in force at every edge, with no rival, and `status` is well.

**Cause,** from reading. `Versions::propose` (protocol/src/charter/versions.rs) records nothing if the answering edges have the file in force. Edge 0 has it as superseded, which wins the merge. `run` (cli/src/operator/apply.rs) promises for silent edges regardless.

**Fix.** None has been tried yet. The check proposes this: Give the file a new number whenever an edge is silent, so that it wins or is a rival.

**Test.** The case `undone-file-returns-with-its-edge`, which is expected to fail.
