# A cloned phone was told "safe" of an add that was lost

**How it showed.** A phone was restored together with its witness, and recorded 4 under a stamp that its original had used. Its sync said "safe", and the 4 never counted.

**Cause.** The keeper's hash showed the fork in that very receipt, and the device only counted it in `status().forks`.

**Fix.** A forked stream's updates, beyond those that a keeper's hash has verified, are in doubt. [Safe, or in doubt](../safe-or-in-doubt.md) has the design, why they cannot be counted
instead, and the two histories that one hash for each writer cannot show.

**Tests.** The case `cloned_phone_is_told_safe_of_a_lost_add`, and `protocol/tests/device/forks.rs`. **Cost.** One number for each stream on the phone.
