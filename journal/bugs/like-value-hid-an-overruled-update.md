# One like value hid that an update was overruled

**Found by** an independent check. A phone saved a whole form as one update, and a server inserted the row anew. The update had no effect, and was not reported.

**Cause.** `fate_of` said that an update stands if any of its values was in the row. A form repeats the columns that it has not changed, so one of them usually is.

**Fix.** An update stands if one of its own cells shows, with its time and on the insert that it names, or if the row has all of its values. Stamps are judged by the same function.

**Test.** `overruled-form-with-one-like-value-is-not-reported`. The exhaustive model missed it, because each of its updates has one column and a value of its own.
