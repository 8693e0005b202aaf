# A step of the clocks within a day was forgotten

An independent check found it (K148). Clocks jumped from 02:00 to 23:40, the edges restarted, and a day closed 21 hours early.

**Cause.** An edge stored only that its *date* was ahead. Reading found a second way: after `apply` or `confirm-date`, every later step within that date was believed.

**Fix.** It stores by how much its clock leads the measured time, and subtracts that at a start, unless the clock has gone back. A confirmation vouches for one reading of its date, and only if measured time had not reached it.

**Tests.** `restart-after-a-step-of-the-clocks-closes-a-day-early`, `a_step_within_a_day_closes_none_early_after_restarts_or_an_earlier_confirmation`.

**Cost.** After a right correction of over an hour, days close late until an overdue date is confirmed, where a restart used to end that. Such an edge makes a small write each minute.
