# An interrupted import did not say where to go on from

**How it showed.** Ctrl-C stopped an import into a counter in silence. Run again, it counted the first rows twice, and nothing lowers a counter.

**Cause.** No signal was handled, so the process died with a batch possibly in flight.

**Fix.** SIGINT, SIGTERM and SIGHUP wait for the open batch, and then print the usual `--skip`. The handler prints that itself, because the main
thread may be blocked on a pipe. `write bulk` shares the code. SIGKILL and a power cut still leave no advice.

**Tests.** `interrupted_import_cannot_go_on`, `an_import_that_is_stopped_while_it_waits_for_input_says_where_to_go_on`.

**Cost.** If no edge answers, Ctrl-C takes effect only when the client's patience ends, and the batch is then reported as in doubt.
