# A SQL file that only one disk had reached phones

**How it showed.** An edge that was cut off alone was given a file that took an ad out of the list. A phone synced there, was told "current", and dropped the ad. The edge lost its disk, and the ad came back.

**Cause.** Edits and counts were held back from devices until two disks had them. The version in force was not.

**Fix.** An edge keeps a *safe version* beside the one in force, and serves devices under it. It moves up when any message shows that another edge has stored the same versions, or at once in a cluster of one.
While the two differ, the safe one has a record of its own, so a restart changes nothing. The edge's own API shows the new file at once, as it does edits.

**Tests.** `sql_file_on_one_disk_reaches_a_phone`; `a_phone_is_sent_no_version_that_only_one_disk_has_even_after_a_restart`. The simulator checks the version in every reply to a phone.

**Cost.** One more small write for each new file. At an edge that is cut off alone, devices keep the earlier file's views and rights to read them.
