# A lone edge that did as `grow` advised stopped answering reads

**How it showed.** `grow` tells an edge with no port for peers to get one with `cluster replace 0 --force`. After that it said `catching_up`, and `replace` waited for ever.

**Cause.** A disk from an earlier tenure is an old disk, and a lone edge has nobody to catch up with.

**Fix.** A lone edge founds itself if its witness vouches for a disk that was sound in the tenure just before. It still takes new names. In any other case, `replace` now says to run `cluster found`.

**Test.** `lone_edge_follows_the_advice_of_grow`.

**Cost.** None.
