# A refused write showed once the phone could read its tally

**Who found it.** An independent check of phones.

**How it showed.** A phone's add of 500 was refused while it could only write the counter. Under a later role it showed the 500 for good.

**Cause.** An edge ignores claims on tallies that the role cannot read, and the phone took its answer to cover them.

**Fix.** Such keys are noted as unchecked, as those outside a slice already were, and are checked once an edge would judge them.

**Tests.** The case `refused-write-shows-once-the-phone-may-read`.

**Cost.** After its first check, a phone that has such keys passes over its levels once in each sync.
