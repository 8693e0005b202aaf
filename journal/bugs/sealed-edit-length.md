# The length of a sealed edit showed the length of its values

**How it showed.** In an independent attack, each byte more in a text made the sealed edit that a phone was given a byte longer. Numbers are varints, so their size showed too.

**Cause.** A device carries the edits of every table, also of those that it may not read. Stamps and read tokens were padded before they were sealed, and edits were not.

**Fix.** An edit is padded to a multiple of 64 bytes (`edits/unsettled.rs`).

**Test.** `a_sealed_edit_does_not_show_how_long_its_values_are`.

**Cost.** About 32 bytes more for each edit that a device carries, so fewer small ones fit in the 256 KB.

**What is left.** A device still sees that an edit was made, and its size to within 64 bytes. To hide all of the size, every edit would have to be as long as the longest.
