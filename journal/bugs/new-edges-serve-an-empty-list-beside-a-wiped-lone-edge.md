# New edges served an empty list beside a wiped lone edge

**Who found it.** An independent check of the operator's tools.

**How it showed.** While a cluster of one grew, its edge started on an empty folder, and rightly answered no reads. The new edges caught up from it, and called an empty list current.

**Cause.** Answers from every keeper ground an edge even if all are in doubt, so that a cluster recovers from a total power cut. The only keeper is not allowed that for itself, but the others were allowed it through that keeper.

**Fix.** Beside an only keeper, an edge has no credit until one that is whole has answered, and it goes on asking. `status` no longer tells that keeper that its file has no other edge.

**Test.** The case `new-edges-serve-an-empty-list-beside-a-wiped-lone-edge`.

**Cost.** The new edges answer no reads until the keeper has its data again, or is founded.
