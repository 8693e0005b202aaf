# `LIKE` could stop an edge for many seconds

**How it showed.** By reading: backtracking takes the length of the text times that of the pattern, or billions of steps for 8 MB and 1 KB.

**Cause.** Each place in the text was tried against the whole pattern.

**Fix.** After four steps for each byte, a bit-parallel automaton takes over, which reads the text once.

**Tests.** `the_worst_pattern_on_the_longest_text_takes_no_billions_of_steps`; `the_automaton_agrees_with_backtracking`.

**Cost.** A second matcher, of 30 lines.
