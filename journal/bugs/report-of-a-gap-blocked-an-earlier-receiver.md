# A report of a gap blocked an earlier receiver's queue

- **Found by** an independent check: `earlier-receiver-never-gets-past-a-report-of-a-gap`.
- **How it showed.** A receiver that was written for `cd8b256e` refused `rows.missed`, so the queue never emptied, and `status` failed for good.
- **Cause.** Every event was tried for ever.
- **Fix.** A report is given up after three refusals, unless the receiver has failed at a row since it last took an event.
- **Cost.** A receiver that answers 500 three times while only the report waits never gets it. `status` still names the gap.
