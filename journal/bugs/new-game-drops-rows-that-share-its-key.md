# A new game dropped rows that shared its key

**Who found it.** An independent check of the clients.

**How it showed.** A game's file gave a view a shorter key than the file of the rows that it held. It listed only the greatest row of each key, offline and after a current sync.

**Cause.** `Maintained::of_carriers` took rows with one key in the game's file for versions of one row.

**Fix.** It goes by the held definition's key, at its places among the game's columns.

**Test.** The case `new-game-drops-rows-that-share-its-key`.

**Cost.** Until the cluster has its file, a game may list several rows for one of its own keys.
