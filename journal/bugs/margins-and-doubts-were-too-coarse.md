# Two fixes judge too coarsely

**Found by** an independent check of those fixes. All three bugs are open, and no fix has been tried.

**`edge-is-not-current-after-half-a-split-heals`.** An edge with an exact count stays not current until a second ledger returns. `OwnAdds::measure_margins` takes any shrinking of the root's margin for hiding, even when the tree has counted the overlay's own add. It needs a margin for each scope. `2c0f1acd` was current here.

**`restart-forgets-that-a-bound-hides-adds`.** The overlay is stored, and its margins are not, so a restarted edge lists a capped campaign as current. It needs the tree's total stored with each bound.

**`reset-leaves-forbidden-writes-waiting-for-good`.** A phone doubts its saved tokens at any reset that brings a file, even a later one. So a forbidden write is never refused, and stays in that phone's own count. That one is [fixed](phone-took-an-older-file-for-the-last.md).
