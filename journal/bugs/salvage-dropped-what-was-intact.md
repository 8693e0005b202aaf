# Salvage dropped intact writes, and could forget a subscription

**How it showed.** We damaged a folder with 2,000 unsent updates in 3,000 random ways. One bad page of 64 updates cost all that followed it, even if edges had that page already.
And if the file's last page was lost, the phone opened with no error and no subscription.

**Cause.** A writer's updates count in order, so salvage ended the stream at the damage and deleted the rest. And it knew of a subscription only from the keys of its download.

**Fix.** A damaged page that is safe is let go of. Behind any other, the intact pages stay. When all before the damage is folded, the stream resumes there under the same stamps,
and says that it no longer has what comes before. Keepers skip that gap after a roll call, as they do for any phone. These updates stay in doubt, so no sync waits for them.
Each subscription is also noted beside the record.

**Tests.** `damage_to_writes_that_are_safe_costs_none_of_those_behind_them`, `writes_behind_damaged_ones_are_in_doubt_and_are_still_counted_once`,
`a_database_that_has_lost_its_end_keeps_its_subscription_and_the_writes_that_are_left`.

**Cost.** Once the gap is skipped, a backup of the phone can no longer bring the damaged page. A safe page that is let go of, and those before it, have no third copy on the phone.
A second salvage before the stream has resumed drops the later pages.
