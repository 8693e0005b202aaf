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

## Local entries

| Option | |
|---|---|
| Report each damaged key that looks local | A zeroed sector leaves no key. |
| Report every salvage of an application that has local tables | Nearly all damage is to downloads, so nearly all reports would be false. |
| Copy them, as the outbox is | A copy may be old, and nothing would tell. It needs the sum as well. |
| **A stored sum of their hashes** | Taken. A salvage that finds another sum, or none, reports a loss. |

A lost last commit takes the sum back with the rows. So the record counts local writes, in a field that earlier releases left unused, and the spare shows a database that is behind.
**The cost:** a local write now syncs the spare as any other does, and makes two more reads and one small write.
