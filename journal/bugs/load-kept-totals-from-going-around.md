# Under load, totals did not go around failed links

An independent check of the core found three cases on real processes. In each, edges called a list current that had a campaign beyond its cap. `2c0f1acd` has them too.

An edge took each subtree's totals from one peer. The only other way was to compare digests, and that waited until no total had changed for 2.4 s. Our tests came to rest before they judged.

| Case | The gap | The fix |
|---|---|---|
| `edge-with-whole-links-misses-counts-behind-its-contact` | The contact was cut off from its mates alone. | The edge also watches a live edge of that subtree which the contact's hello lists as silent. If the contact misses all its mates, the edge opens links to those. |
| `keeper-misses-what-its-last-mate-heard-before-a-split` | Two mates stood in for each other, and nobody asked the third. | A hello names the subtrees that its sender cannot reach, with digests. A mate that reaches one stands in first. If none does, edges compare that subtree alone, which is at rest. |
| `keeper-that-returns-in-a-split-counts-under-its-old-total` | Nobody told a keeper of its own ledger's higher total. | While a mate is silent, a keeper asks each new watcher whose totals differ. Adds under such a total are then held back, as at rest. While they are, neither the keeper nor the edges that it reports to are current. |

The third cannot show the sum, since the new adds may be among those that the total counts. `scripts/uneven_splits.rs` has the first two stories.

To compare all totals under load would be simpler. But nearly every bucket differs then, so it would send whole vectors without any fault.

## Cost

Nothing without faults. About 15 bytes in a hello for each subtree out of reach, and a second stream of reports while a contact is half cut off. Edges of `2c0f1acd` name no such subtrees, and are not compared under load.

## What is left

- A returning keeper hears the higher total about a round after its first watcher. An add before that is called safe, and stays hidden at current edges until the split heals.
- A contact that misses 16 edges or more sets off no new links, since those would slow a large split.
