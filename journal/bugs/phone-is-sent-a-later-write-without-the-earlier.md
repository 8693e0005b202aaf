# A phone was sent a later write without the earlier

**Who found it.** An independent check of the core.

**How it showed.** An edge had a large write that no peer had yet. A client committed a delete there, again at another edge, and then wrote with its token. The first edge sent phones the second write without the delete, and sometimes called that list current.

**Cause.** A peer's edit was checked against the latest replica, and merged into the safe one. The delete was only in the latest, where it waited behind the large write. [An earlier fix](current-without-evidence.md) took only `current` away, and only after three rounds.

**Fix.** Before a peer's edit enters the safe replica, so does every lone edit that a peer has, and the log stores it as copied. Its client still hears "safe" in turn. An answer's `earlier` edits count as copied, and are acknowledged with it, so one lost acknowledgement leaves no gap.

**Options.** Neither of these was built. To publish each lone edit as soon as a peer names it would let lost news reorder edits even when no peer's edit comes. To queue peers' edits behind the lone ones would keep safe writes from phones for as long as the uplink is slow.

**Tests.** The cases `phone-is-sent-a-later-write-without-the-earlier` and `current-list-has-a-later-write-without-the-earlier`.

**Cost.** A few dots in an acknowledgement. While a copied edit waits, each peer's edit takes a pass over the lone ones, and each growth of the backlog a checkpoint.

**What is left.** Both are from reading. An edit that joined the backlog before a peer named it cannot be published alone, and the edge is then not current. And if every peer's news of the earlier edit is lost, while the sender knows that this edge has it, the later one still goes first.
