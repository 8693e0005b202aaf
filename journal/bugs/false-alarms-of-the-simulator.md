# The simulator failed sound histories

Wider sweeps met these. In each, the check lacked a fact that another check already had.

| Seed | It said | But | Now |
|---|---|---|---|
| 50000181 of `--changes --upgrades` | An edge sent a phone a SQL file that only it had | A replaced machine that still ran had stored it too. Its disk already counted for writes | It counts for files. `a_replaced_machine_that_still_runs_is_a_second_disk_for_a_sql_file` |
| 50003173 of `--slow-links` | A phone's count had a digit of no safe write | The total included what a carrier had [made up](forked-stamp.md), which is no sum of digits | That is taken off first, as it is for edges. The total must still be at most the safe writes. It has no scripted history |
