# A lost reply hid that a later update was overruled

**Found by** an independent check. The reply to a phone's sync was lost. The phone then updated a row that a server had deleted, and its next sync reported nothing.

**Cause.** A write that is sent again is excused, since the winner may have seen it. An edge decided that for the whole batch, so one repeated write excused all that followed it.

**Fix.** Only the writes up to the last one that the edge holds or has counted are excused. It costs one more pass over a batch that has rows.

**Test.** `lost-reply-hides-that-a-later-update-is-overruled`.
