# A lone edge forgot its policy with its disk

**Who found it.** An independent check of the operator's tools.

**How it showed.** A cluster's only edge went back to an old disk, kept its witness, and saved a write that its policy forbids.

**Cause.** The rules beside the witness left out the SQL files if the layout had one edge.

**Fix.** That special case is gone. `restore --all` still undoes a file, by its restoration.

**Tests.** `lone-edge-forgets-its-policy-with-its-disk`.

**Cost.** To empty a lone edge's data folder no longer resets its SQL file. That takes a restore, or a new cluster.
