# On a busy machine the load tool let no phone leave between two stops

**How it showed.** `behind_nginx_most_bytes_are_hits_and_cut_downloads_resume_by_range` found 6 different frontiers, where it asks for more than 7. Every answer was right.

**Cause.** The tool makes a history's edits in small steps, and joins steps when it is late. On a starved machine it was always late, and made none.

**Fix.** It always makes the first step after each stop. The test is unchanged, and so is the runtime.
