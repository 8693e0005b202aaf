# A command's exit status followed its output, and not its effect

**Who found it.** An independent check of SQL and the commands.

**How it showed.** With its pipe closed, `apply` succeeded and applied nothing, and `status` succeeded with a dead edge. With its output on a full disk, `write add` or `import` counted and then failed, so a script that retried counted three times.

**Cause.** `Answer::print` ended the process with 0 on a broken pipe, and gave any other failure to print as the command's.

**Fix.** A command goes on when its reader has ended, and only listings and streams stop for it. The report of a change (`Answer::of_change`) fails nothing, and leaves a warning if it is lost. That is every command that changes a cluster, a device or a file.

**Tests.** The cases `closed-pipe-makes-apply-and-status-succeed` and `write-that-counted-ends-as-a-failure`; `a_change_succeeds_without_its_report_and_a_listing_only_if_its_reader_has_left`, which has `import`, `write bulk` and `device`.

**Cost.** None.

**Not taken.** To repeat a lost report on standard error. That of `webhook add` has a secret.

**Wrong guess.** That only standard output mattered. An independent check of the fix closed standard error too, and a line of progress panicked in the middle of a `retire` (`closed-pipe-aborts-a-retirement`).
