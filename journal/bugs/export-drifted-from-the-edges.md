# The export drifted from the edges

- **Found by** independent cases: `export-differs-for-good-after-a-rolling-upgrade` and `export-shows-an-earlier-games-update-that-no-edge-has`. `running-export-keeps-an-update-that-no-edge-has` and `take-over-early-in-a-split-loses-the-rows-of-one-side` came with the fix.
- **How it showed.** Beside programs of `cd8b256e`, an exported row differed from every edge's for good. A take-over in the first seconds of a split lacked the other side's rows.
- **Cause.** The exporter merged for itself, in another order than the edges, and believed an edge that had not yet noticed a split.
- **Fix.** [It compares](../comparing-exported-rows.md) each written key with an edge that has the edits of all.
- **Cost.** Each written key is noted, read again and struck off. A take-over reads the tables twice.
