# The field's words for inner names

The code had some twenty words of its own for things that the field has names for, so a reader had to learn them first. *Seal* meant closing a ledger,
encrypting, and adding a checksum. Eleven inner types were called `Record`. Entries older than this one use the names on the left.

| Was | Is |
|---|---|
| pile, `Pile`, `book/pile.rs` | pending log: `pending`, `PendingLog`, `book/pending_log.rs` |
| reserve, `reserve_updates`, `recovery/reserve.rs` | retained log: `take_retained`, `retained_updates`, `recovery/retained_log.rs` |
| `Courier`, `Errand`, `hasten`, `courier.rs` | `RetryQueue`, `RetryKind`, `make_due`, `retry_queue.rs` |
| `Word`, `MarksWord`, `GrowthWord`, `on_word` | `PactMessage`, `MarksMessage`, `GrowthMessage`, `on_pact_message` |
| `on_mates_word`, `on_keepers_word` | `on_mates_holding`, `on_keepers_holding` |
| excess, `Excess`, `loss/excesses.rs`, `scripts/excesses.rs` | orphaned total: `orphan`, `OrphanedTotal`, `orphans.rs` |
| `Surplus`, `surplus.rs` | `OrphanWatch`, `orphan_watch.rs` |
| lineage, `Lineages`, `lineages.rs` | `disk_incarnation`, `DiskIncarnations`, `disk_incarnations.rs` |
| `Ancestry`, `ancestry.rs` | `IncarnationHistory`, `incarnation_history.rs` |
| `Steward`, `charter/steward.rs` | `Coordinator`, `charter/coordinator.rs` |
| residence, `Residence` | `member`, `MemberRecord` |
| heir, `Heirs` (of a handover) | `recipient`, `Recipients` |
| debtor, `Debtor` | `account`, `AccountId` |
| `Footing` | `Freshness` |
| `Turnstile`, `http/turnstile.rs` | `AdmissionControl`, `http/admission_control.rs` |
| `Door`, `door.rs` | `ConnectionLimit`, `connection_limit.rs` |
| `Appointments`, `http/appointments.rs` | `RetrySlots`, `http/retry_slots.rs` |
| `Haste` | `Priority` |
| deaths, `Deaths`, `deaths.rs` | `removed_dots`, `RemovedDots`, `removed_dots.rs` |
| `Course`, `course.rs` | `DownloadState`, `download_state.rs` |
| shelf, `Shelf`, `publisher/shelf.rs` | `log`, `OrderedLog`, `publisher/ordered_log.rs` |
| `Milestone`, `milestones.rs` | `PastFrontier`, `past_frontiers.rs` |
| `seal`, `unseal`, `SealedEdit` (of relayed edits) | `encrypt`, `decrypt`, `EncryptedEdit` |
| `Seal`, `http/seal.rs` (of stamps and read tokens) | `Cipher`, `http/cipher.rs` |
| `sealed`, `unseal` (in the store) | `checksummed`, `verify_checksum` |
| `Record` | `DeviceRecord`, `EncodedRecord`, `SelectedRecord`, `StoredSource`, `DeferredStamp`, `StoredBook`, `StoredOrphans`, `StoredHold`, `StoredQuorum`, `StoredRollCall`, and the lab's `RunRecord` |

## What stayed

- **Public names.** `roster` is in the charter's JSON and the manual, and `era` in a backup's manifest. `Testimony` is what `driftwood-client` returns.
  `Edition`, `add_deaths`, `of_deaths` and `repeat_deaths` are in `flow` and `lattice`, which the `driftwood` crate exports. `seal.key` is a file.
  A testimony's JSON still says `lineage`, and the manual still says *reserve*. The glossary now has roster, era and reserve.
- **Not attempted:** mark, seat, pace, allowance, amendment, lone, unsettled, derivation, lane, level, alarm and headroom. The first four are in the manual.

## Names that were rejected

- *Successor* for heir: a sealed ledger already has a successor.
- *Incarnation* alone for lineage: a table's rows already have incarnations.
- *Retry* for `Errand`: that is a public type of the device's configuration.
- *Subject* for debtor: it is one of a subject's several accounts.

## How it was checked

A script renamed identifiers and the same words in comments, and left string literals alone. The simulator's digest of every message and every write to a disk
is the same as at `64657575`, on 36 seeds of each of 11 kinds of history. That does not cover JSON, where a field's name is data, so each renamed field of a type with
serde or clap attributes was read. One, `Testimony::lineage`, would have changed a reply.
