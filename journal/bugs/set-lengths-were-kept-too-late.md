# A phone's writes to a set still did nothing, after it had forgotten the set

**Who found it.** Independent checks of [the first fix](set-writes-stamped-from-what-is-shown.md).

**How it showed.** A remove and an insert were called safe, and never took effect. Before them, a download had been damaged, or the claims had gone to another slice and back, or the game had unsubscribed before it was granted `INSERT`.

**Cause.** The device copied a set's lengths only as it forgot them, and only those that it might write at that moment. Damage gives no such moment, and rights change.

**Fix.** It copies each length as a piece brings it or a write makes it, whatever its rights. It still copies on forgetting, and now from the sound downloads of a damaged disk too. That serves older folders, and damage to the copies.
Keys that end in an integer are stored as gaps, so that unsubscribing from a large set still gives room back. A set that a slice reads stays hashed, since the slice's rows must leave the folder.

**Tests.** The cases `set-writes-are-lost-after-a-damaged-download`, `set-writes-are-lost-after-a-later-grant` and `set-writes-are-lost-after-a-new-slice`; `a_phone_writes_on_from_a_set_whichever_copy_of_it_is_damaged`.

**Cost.** Two to ten bytes for each key of a set that a device has ever held, a second pass over those pieces, and one more record in each write to a set. Whoever has the folder can test a guess at a key of an erased slice's set.

**What is left.** A download that an earlier release made has no copy until its keys change, so damage to that very download loses its lengths.
