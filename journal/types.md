# Dates, times, exact numbers and UUIDs

**The problem.** Billing by day needs days and money, and a catalog from PostgreSQL has all four types. Each of the five earlier types had a match arm in about a dozen places, from the hash of a cell to CSV.
No file that compiled used the new names as types, with one exception: `DEFAULT '-2.5'::numeric` meant a double, and outside a `NUMERIC` column it still does.

## One file a type

A *logical* type, in Parquet's sense, is an integer or bytes underneath and a string outside. Hashes and the download see the first, and JSON the second.
A date or a time is thus a varint, and packs in blocks as integers do. What still names each type is what differs for each: its functions and casts, a spreadsheet's spellings, and each language's own class.

Plain `Int` and `Bytes` values, with the type only in the column, were considered and not built. Every printer and SDK would have needed the schema beside each value, and a device could have written an integer to a date.

## One form for a number

PostgreSQL keeps `1.50` apart from `1.5`, and calls them equal. A group or a key then shows whichever came first, which differs between replicas. So zeros are dropped.
A number is its shortest text: it compares without arithmetic, and prints for free. `bigdecimal` does the arithmetic, on text that is parsed each time.
A limit of 28 or 38 digits, as fixed-width libraries have, would make the product of two quotients overflow, since each has up to 20. The limit is 100.

`0.1` has always been a double here, and plans are hashed, so it stays one. Turning that double back into decimals where it meets a `NUMERIC` loses digits past the 17th.
So such an expression is bound again, with exact constants.

## Checks

- 200,000 random expressions give the same text as a real PostgreSQL, and CI runs 4,000. They found one bug: `- INTERVAL '2 years -3 days'` in the year 2 passed through the year 0, and gave `NULL`.
- A game built at `359c24dc` synced with edges whose table had gained a `DATE` and a `NUMERIC`. Its views followed, and its writes counted. A subscription to that whole table kept its rows, and was not called current.
- `value-text` took 300,000 random mutations of its samples. It has not been run under libFuzzer.

## What four more variants cost the others

The guess was nothing, since a value is still 16 bytes. That was wrong: the derived `Clone` and `PartialEq` were no longer inlined, and `a + b < 5000` took 49 to 51 ms for 500,000 rows, against 32 to 43.
Below are millions of instructions, by callgrind, in release builds. Each column adds to the one before.

| | Before the types | All of `Clone` inlined; integers first in `eq` and `cmp` | Operands borrowed; only integers cloned inline | Text and bytes inline too (chosen) |
|---|---|---|---|---|
| Writing and deriving 40,000 campaigns | 936 | 982 | 969 | 964 |
| 800,000 raises | 51 | 51 | 51 | 51 |
| Sorting 100,000 rows | 152 | 108 | 108 | 108 |
| Hashing them | 28 | 28 | 28 | 28 |
| Copying, comparing and dropping 500,000 rows | 187 | 235 | 215 | 213 |
| `a + b < 5000` for as many | 139 | 180 | 127 | 127 |

Two rows are still worse. Part of that is dropping a value, which now goes through a jump table that only unsafe code could avoid.
The machine was too busy for times to settle it: in eight alternating runs the first row took 180 to 254 ms before (median 194), and 154 to 297 after (median 219).
