# A waiting command never ended after a token rotation

**Who found it.** An independent check of the operator's tools.

**How it showed.** A `retire` waited through `rotate token-key` and its `--finish`. It then never ended, and blamed a sound edge's files.

**Cause.** A command minted a token only when the charter changed. The key is switched after the last change that the old token can hear of.

**Fix.** After each pause it opens the folder again, and mints anew. So it also follows `ca.pem`, and outlasts its token's 24 hours.

**Rejected.** To mint only after a refusal: `retire` gives up at the first one from the retiring edge.

**Tests.** `waiting-command-never-ends-after-a-token-rotation`.

**Cost.** A few file reads and a signature for each pause.
