# A write in order spreads a bound that hides adds

**Since then:** `write-in-order-turns-a-stamp-into-a-total-that-hides-adds` now passes. See [tokens-and-the-overlay](tokens-and-the-overlay.md). The rest is as it was written.

An independent check of the edges found it, in [the fix for writes in order](writes-overtook-their-tokens.md). An edit that follows counts goes with all that its sender shows, and so with the overlay.
In a split, a stamp from the other side thus reached a second edge, became a total, and hid later adds on current pages. Those adds were never safe.

[Bounds now stay apart while an edge is silent](tokens-and-the-overlay.md). So the adds are safe, and the second edge says that it is not current.

**Still open:** it does not show those adds until they overtake the bound, or the split heals. `write-in-order-turns-a-stamp-into-a-total-that-hides-adds` shows that.
To leave the overlay out would let an edit overtake an add that only the overlay has, on current pages. The cure is to send only the bounds that the token stands for, which each hop would have to know. We have not tried that.
