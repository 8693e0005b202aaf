# A safe delete from a set stayed at its edge

A check of old leads showed it on real processes: `phone-is-current-without-a-safe-delete-on-its-side`. A stamp was made safe on a side with no keeper of its ledger. 25 s later most edges of that side still listed the key, and said that they were current.

The level was only in its edge's overlay, which is not gossiped because a bound on a sum could count twice. A level that merges by max cannot.

| Design | |
|---|---|
| Put it in one of this side's ledgers' totals | A wiped keeper would find its book short of its total, and take that for lost disks. |
| Raise the root, and let comparisons spread it | Busy edges compare nothing. |
| **Flood it, for a few hops** | Chosen (`tree/levels.rs`). Its edge repeats 256 levels a round, so the flood ends when the overlay is emptied. |

It passes the barrier like any total. The test is `a_safe_delete_from_a_set_reaches_its_whole_side_in_five_seconds`.

The cost is nothing without such a write. With one, each link of the side carries a small message in each round until the split heals, and an edge rewrites its root whenever a level is news. An earlier release ignores the message.

An edge that restarts hears only 256 levels a round, and calls itself current meanwhile, as an independent check of the fix showed: `restarted-edge-is-current-without-safe-deletes-on-its-side`.
