# Values that were changed, and damage that was not told

An independent check of `cd8b256e` found these. Each test is a case in `faults/cases/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Forked workers drew the same keys, and 20 of 30 safe rows vanished | A fork copies the thread's generator | The library draws only from the system | `forked-workers-make-the-same-random-key` |
| An emptied database passed for a new phone, which overwrote its sound spare | No record was not "behind" the spare | It is, if the spare has writes or subscriptions | `emptied-database-drops-a-phones-writes-unreported` |
| Damage took local rows and counts in silence | The salvage looked only at the outbox | See below | `damage-takes-local-rows-without-a-word`, `damage-drops-a-local-row-in-silence` |
| NaN and infinity were saved as `NULL` | The SDKs used the conversion of SQL's arithmetic | They refuse them | `nan-on-a-device-erases-the-value`, `sdk-saves-an-infinite-number-as-null` |
| `amount: -3` added 1 | JavaScript ignored unknown fields | It refuses them in every object. The other SDKs refuse columns or a key that the operation would ignore | `javascript-write-takes-an-amount-for-one`, and Node's test of refusals |
| JavaScript's status lacked `expired` | The fields were copied by hand | Both statuses take the core's apart with no `..` | `javascript-is-not-told-of-expired-writes` |
| A column `__proto__` was missing | Assignment set the prototype | Rows start as copies of a blank one | `javascript-rows-lack-a-column-named-proto` |
| React's hook kept an error for good | It ended at the first | It tries again after each sync | `react-hook-keeps-an-error-that-a-sync-has-cured` |
| A worker thread of Node kept the folder locked | Its sync had a clone of the device | The device is closed when its calls end | `ended-worker-thread-keeps-the-folder-locked` |
| An update that gave a local column a default showed that in place of the saved values | Values lie under hashes of declarations, and no `apply` guards a local table | See below | `updated-game-changes-the-values-of-its-local-rows` |
| The copy of the outbox could lack writes for good after a power cut. It was known | It was never synced, nor checked at open | It is both. That costs a third fsync for each write, and a read of the outbox at each open | `second-copy-of-a-write-is-lost-in-a-power-cut` |
| A deleted row's text stayed in that copy | A page that is blanked is put, and only a delete renewed the copy | So does a sync that has folded anything, and each open | `deleted-value-stays-in-the-copy-of-the-outbox`, `a_folded_row_leaves_the_copy_of_the_outbox_of_a_device_that_stays_open` |
| Ctrl-C made a Python listener miss a change | The signal is raised in place of the call's result | It then listens anew, with a reset. A wait for a sync takes nothing | `python-listener-loses-a-change-to-an-interrupted-wait` |
| A second waiter for a Python `Sync` never ended | The first took the outcome | The library keeps it | `python-sync-never-ends-for-its-second-waiter` |
| C# saved U+FFFD for half an emoji | `Encoding.UTF8` replaces | An encoding that throws | `csharp-merges-keys-that-end-in-half-an-emoji` |
| Two phones of one subject erased each other's pieces, and might never get through. It was known | An edge kept one batch for each subject | It keeps eight. One subject can so hold a quarter of that room, and not a thirty-second | `two-phones-of-one-player-erase-each-others-pieces` |

Rust's `Value::from(f64)` gave `NULL` for what is not finite. It cannot fail, and to remove it would break every program that writes a number. So it now gives a value that holds the NaN, which the checks of rows, keys, defaults, parameters and constants refuse. SQL's arithmetic has `Value::computed`. The test is `a_number_that_is_not_finite_is_refused_wherever_it_is_given`.

## A local table that is declared anew

To carry values over by name would work for a new default, and not for a new type, key or `keep`. Tabs of two versions would also carry them to and fro. So the device notes each declaration, and refuses a file that would hide entries, as `apply` does.
The notes were not enough, as a second check found. A folder of version 11 has none (`game-updated-with-its-sdk-changes-local-values`), and an earlier application may save a row without a later one's required column (`local-row-of-a-rolled-back-game-vanishes`).
So each open also looks at the rows. A tally or a key that changes in the very update which brings this release still goes unnoticed, since it looks like one that was dropped.

## Local entries

| Option | |
|---|---|
| Report each damaged key that looks local | A zeroed sector leaves no key. |
| Report every salvage of an application that has local tables | Nearly all damage is to downloads, so nearly all reports would be false. |
| Copy them, as the outbox is | A copy may be old, and nothing would tell. It needs the sum as well. |
| **A stored sum of their hashes** | Taken. A salvage that finds another sum, or none, reports a loss. |

A lost last commit takes the sum back with the rows. So the record counts local writes, in a field that earlier releases left unused, and the spare shows a database that is behind.
**The cost:** a local write now syncs the spare as any other does, and makes two more reads and one small write.
