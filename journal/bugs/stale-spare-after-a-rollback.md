# A game that was rolled back could leave its record's second copy stale

**How it showed.** An independent check found it by reading, before any release. The fix for a damaged record added a second copy, and left the storage version at 4.
An earlier release would therefore open such a folder, and update only the first copy. If that was damaged after the next update, salvage would take the stale copy for current, and drop later writes without a word.

**Cause.** We took a new record for harmless, since no old one had changed.

**Fix.** The storage version is 5, so earlier releases refuse the folder, and leave it untouched. The migration has nothing to rewrite.

**Test.** `disks_of_storage_version_4_work_and_are_then_closed_to_that_version`, with `store/tests/store/versions.rs` for the refusal. The history itself was not played.

**Cost.** A game cannot be rolled back past this release and keep its folder.
