# A phone's list went back when its counts were stored with another view

**Who found it.** An independent check of phones.

**How it showed.** A capped ad came back after the game unsubscribed from another view, after an update that dropped that view, and after a restart of an older game. A row of an erased slice showed until a restart.

**Cause.** Views share their levels in memory, but each level is stored with the download that brought it. Erasing a download took levels that others showed. A new subscription showed erased levels without storing them. And a start raised kept levels before it knew the tallies of the cluster's file.

**Fix.** Whenever a download is erased, the views that remain store what they read of its levels, and so does a new subscription. A start raises the kept levels last.

**Tests.** The cases `unsubscribing-brings-back-another-views-capped-ad`, `updated-game-brings-back-a-capped-ad`, `old-game-lists-a-capped-ad-after-a-restart` and `phone-shows-an-erased-slice-until-it-restarts`.

**Cost.** A pass over the other views' rows on unsubscribing.

**Not taken.** One store of levels for the whole device. It needs a migration, and a slice's counts must leave with the slice.
