# On a busy machine the load tool let no phone leave between two stops

**How it showed.** `behind_nginx_most_bytes_are_hits_and_cut_downloads_resume_by_range` found 6 different frontiers, where it asks for more than 7. Every answer was right.

**Cause.** The tool makes a history's edits in small steps, and joins steps when it is late. On a starved machine it made at most one, and the sync that was to record it began together with the edit, and overtook it.

**Fix.** It always makes the first step after each stop, and records the last step once its edits have arrived. The test is unchanged, and so is the runtime.

**Wrong guess.** We first made only the former change, and the test failed just as before.
