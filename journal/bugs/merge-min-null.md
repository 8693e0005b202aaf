# A `MERGE MIN` column that was `NULL` never took a value

**How it showed.** Updates to 50 and 40 were called safe, and the row still showed `NULL`. An update to `NULL` wiped a value.

**Cause.** A null sorts before every value, so it was the least.

**Fix.** An update to `NULL` now writes nothing. A value that is written over a null has a new rank, `LeastAfterNull`, which beats every write of the old ranks, and
later writes of that cell keep it.

**Tests.** `a_merge_min_column_that_starts_null_takes_its_first_value`; `a_null_loses_to_any_value_of_a_merge_min_column_in_any_order`;
`what_lost_to_a_null_under_an_earlier_release_stays_lost_in_any_order`. The random graphs now have such a column.

**Cost.** Values that an earlier release lost in this way stay lost. Write them again.

**Wrong guess.** That the new rank could simply compare by value with the old one. An old 40 loses to the null, the null to a new 50, and the 50 to the old 40: a
cycle, so replicas would differ by the order of arrival.
