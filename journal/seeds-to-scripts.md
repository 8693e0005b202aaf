# A simulator that survives change

**The problem.** Links, faults, the workload and every node's entropy drew from one generator. One more message moved every later draw, so any change to the protocol gave each seed another history.
Some fifty seeds were pinned in tests because they had once failed. Nearly all had long since stopped playing what they were pinned for, and passed for no reason.

## Generators

| Option | Why, or why not |
|---|---|
| One generator each for links, faults, workload and nodes | Not enough. An action draws as often as the cluster's state has it (which tracer to delete, whether a wipe is allowed), so one changed answer still shifts all later actions. One more message shifts all later fates on its link |
| **A new generator for each event,** from the seed, its source and its number there | Chosen (`dice.rs`). Messages are numbered within their link and millisecond, so one more touches only that millisecond |

`more_messages_change_neither_the_faults_nor_the_workload` adds a message every 100 ms to ten histories. Their faults and writes stay the same, to the millisecond.
What the edges make of them can still differ, since an extra message wakes an edge earlier. So a seed is still no test of a rare path, and no test pins one.

**What the change showed.** Four scripts had leant on seed 1's luck for what their phones subscribe to. That is now a constant. One had leant on a reply coming before its add had folded, and now cuts the third keeper off.
And `packs_given_up` fell below ten in 200 histories, since it needed an edge to restart within a download. A simulated edge now also evicts a pack now and then, as a real one does.

## Where each seed went

Scripts named without a file are new, in `scripts/once_failed.rs`.

| Seeds | Script |
|---|---|
| 364, 433, 688, 849, 894, 2024137; 1000897 and 1014067 of `--changes`; 1019935; 1003393 | They had scripts in `excuses.rs`, which name them |
| 1103, 1262, 1319, 1713, 2498 | `a_row_whose_delete_was_lost_returns_to_a_phone_…`, and the resets in `protocol/tests/device/losses.rs` |
| 10921 | `a_ledger_that_is_lost_before_it_is_founded_…` in `mod.rs` |
| 1343, 1797, 1899, 2307, 2335 | `a_fork_at_the_first_start_does_not_make_a_new_ledger_look_destroyed` |
| 489 | `what_an_empty_book_shows_as_it_catches_up_is_on_its_disk` |
| 2036928, 2091045 | `a_new_cluster_serves_without_a_mate_whose_disk_is_full` |
| 1317 of `--calm` | `a_sync_with_batches_for_two_ledgers_reflects_both` |
| 1385, 1002786, 1005239, 1009982, 1010339, 557020800 of `--seals` | They had scripts in `sealed.rs` |
| 1452, 1530 of `--seals` | `a_phone_that_knows_of_a_seal_is_not_released_…` |
| 5196 of `--seals` | `a_keeper_lists_no_doubts_while_it_is_getting_the_sealed_ledger_from_a_mate` |
| 97511422 of `--seals --slow-links` | `…what_a_seal_leaves_out_hides_a_safe_add_to_another_ledger`. An earlier script had failed to show it. Trying twelve moments does |
| 1006332 of `--restores` | `a_reset_does_not_put_an_add_whose_reply_was_lost_on_top_of_a_count_that_has_it` |
| 1007319 of `--upgrades` | `a_long_list_of_one_kind_does_not_shut_out_those_of_other_kinds`, in `links/mod.rs` |
| 60004517 of `--upgrades` | `a_sql_file_that_is_stored_and_outranked_in_one_transaction_has_a_second_disk` |
| 85, 1013915, 2012888, 2014260, 3002382, 3003427, 3014679, 3017463 of `--changes` | They had scripts in `changes.rs` and `catching_up.rs` |
| 248, 278 of `--changes` | `damage_that_lies_unmet_is_met_…` |
| 20182 of `--changes` | `a_stamp_that_was_safe_in_a_cluster_of_one_stays_safe_for_a_fork`, by outcome |
| 2011528 of `--changes` | `a_batch_that_folds_behind_an_unsafe_one_as_its_seat_moves_…`, by outcome |
| 60500193 of `--changes --upgrades` | `a_clones_add_that_a_carrier_held_counts_at_most_once_…`, by outcome |
| 97000751 of `--changes` | `an_administrator_who_hears_only_an_edge_that_was_given_up_…` |
| 60004169 of `--changes` | `roll_calls_that_another_edge_began_hold_up_no_reset_for_long`, in `protocol/tests` |
| 92600502 of `--absences --slow-links`; 69 and 9353 of `--double-losses` | They had scripts in `excesses.rs` |
| 97500088 of `--changes --slow-links` | `messages_of_another_layout_draw_no_flood_of_hellos`. It counted 602 hellos for 600 messages. An edge now answers so once in a round and era |
| 97510122 of `--changes --slow-links` | `…an_edge_on_a_slow_link_catches_up_afresh_under_each_layout` |
| 14009128; 15005811 and 15010168 of `--upgrades` | **None.** Neither the journal nor their commit says what they showed, and the protocol has changed under them many times since |

## The digest

`sim --digest` hashes each message, sync, reply, pack and write to a disk, with the time and route of each message. The histories' hashes are added up, so the number of threads does not matter.
