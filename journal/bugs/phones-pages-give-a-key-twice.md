# A phone's pages give a key twice

**Since then:** `phones-pages-give-a-key-twice` now passes. See [pages-noted-their-place-by-whole-rows](pages-noted-their-place-by-whole-rows.md). The rest is as it was written.

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** A game reads a counter's rows in pages, each `after` the last row of the one before. Between two pages, one impression is added to the key that ended the first. The next page starts with that key again, so the list has one key in two rows, and its counts add up to 501 where 401 were ever written.

**Cause,** from reading. `Device::select` (crates/driftwood/src/read.rs) goes on after the whole row, so `(2, 101)` follows `(2, 100)`. The edge cuts the place to `key_len`, and skips that key (`Selection::pick`, crates/edge/src/http/read.rs). All SDKs share it. By reading, a background sync that raises any later column of a page's last row does the same.

**Fix.** None has been tried yet. The check proposes this: as the edge does.

**Test.** The case `phones-pages-give-a-key-twice`, which is expected to fail.
