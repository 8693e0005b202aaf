# A cluster that was restored with an older folder never became ready

**How it showed.** The kept copy of the folder was from before `rotate certificates`. `restore --all` succeeded, and the edges refused each other for good.

**Cause.** The backup's charter had dropped the folder's keys, and nothing compared the two.

**Fix.** `restore --all` renews certificates that could not link. If the folder lacks the present token key, seal key or CA, it refuses and changes
nothing. Taking the folder's keys back would revive ones that were dropped because they leaked. With `--new-keys` it makes new ones, so that the
last copy of a folder is always enough.

**Tests.** `restore_with_a_folder_from_before_a_rotation`, `a_folder_from_before_every_rotation_restores_the_cluster_only_with_new_keys`.

**Cost.** One more option. A seal key or CA that an earlier version rotated is in no charter, so an older one is not noticed.
