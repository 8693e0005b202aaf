# Two SQL files with one id for two variables would have mixed their data

**How it showed.** By reading. The sets `s57591` and `s100880`, each of one `id BIGINT`, have the same 32-bit id. Declared on two sides of a partition, they would
have become one set.

**Cause.** Ids were compared only within one file.

**Fix.** Declarations are compared wherever two files meet. Edges do not merge versions whose variables or columns clash, `apply` names the two, and a device takes
such a cluster for another application.

**Tests.** `files_that_give_one_id_two_meanings_are_not_merged`. It was at first not run without the fix. It has since been seen to fail without the check between edges, and without
that on a device. It passed without the comparison of columns, so `files_that_give_one_columns_id_two_meanings_are_not_merged` was added, which does not. No test checks the words of `apply`.

**Cost.** The two sides stay apart until one is exported and replaced, which is still open: `known_issue_files_whose_ids_clash_keep_edges_apart`. A device finds the clash only in its first reply, when that edge has taken its first writes.
