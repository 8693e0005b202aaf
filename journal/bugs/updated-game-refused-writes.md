# An updated game refused writes until it synced

**Found by** an independent check of phones.

**How it showed.** A new file loosened a policy and raised `max_amount`. It was applied, and then shipped. An updated phone started offline, and refused writes that both its own file and the cluster's allowed. A fresh install saved them.

**Cause.** A device judged writes by the file that an edge had last told it, even if the game's was later.

**Fix** (`protocol/src/device/grants.rs`). A device notes which game last heard the cluster's file. Any other saves what either file allows, until it has heard too. One file must allow both the key and the amount.

**Tests.** The case `updated-game-refuses-writes-until-it-syncs`; `an_updated_game_saves_what_its_own_file_allows_until_an_edge_says_otherwise`.

**Cost.** A game's file has no number, so it may be the earlier of the two. A write that the cluster forbids is then saved, and reported as refused after a sync, as on a fresh install.
