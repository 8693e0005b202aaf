# Three designs that are in the history, and not shipped

Loads on starved cores had just given [stale lists](bugs/starved-edges.md), and none of these had been timed on a quiet machine.

| Commit | Design | Gain | What it lacks |
|---|---|---|---|
| `9639d22a` | A pack on the sync's own connection; runtimes of one thread | About 4% of a return, as the sum of two measurements | Nothing: it was shipped with [ticks](ticks.md) |
| `1fb96603` | Third copies start no turn, and receipts ride with the next packet; three small savings | 4 to 7% at 110 returns a second, which is within the noise | Its cost in cap lag, since it delays messages by up to 150 ms |
| `e7b2d326` | Folded marks on disk, behind a bounded cache | Not measured. A cold read among four million takes 5 to 9 µs. | An edge that was seeded with four million marks called its ledger damaged, and nobody knows why. Its documents claim what was never measured. |
