# Third review of changed tests

Somebody who changed none of them read each test that was changed or deleted between `a1d841e4` and `84f01467`, and asked whether it is as strict as before.
Every hunk that removes a line from a test file was read, except for imports and the renaming of `RegionId::PRIMARY`. Tests inside source files were compared by name.
Only the model's change was also run. New tests were not judged.

## Looser

| Test | Change | Judgement |
|---|---|---|
| `changes_to_a_saved_file_store_only_their_spans…` | Ten saves could store 2 MiB. Now the first may store 28, and the other nine 3 | **M15 promises less.** It is the price of closing the leak of overwritten bytes, and is listed as K33. After each save one mount reads, where both did |
| `patches.rs`, and the table in `patch.rs` | 12,000 bytes for 10,000; spans are counted, not bytes | The same price |
| `an_update_whose_bytes_are_out_of_reach_gives_up` | A public file's update had to succeed, and now has to fail | As exact, of a product that does less |
| `each_call_takes_its_number_of_round_trips` | A shell's `>` takes 2 trips for 1, and `mkdir -p` 4 for 5 | As exact. The goal of one trip is missed for redirections, to mend a loss |
| The mount's model | A draft may have followed appends in three more places | It allows more, all within rule 7. Seed 45's trace, replayed, fails the old model and passes the new |

## As strict, or stricter

| Test | Change |
|---|---|
| `old_disk_while_the_other_holders_are_away` | The old timing still runs with all its checks. There the planted bug may now show in any way, and a new, longer cut requires the old symptom |
| `310-sqlite-threads-lose-commits.py` | Only its control on a local disk went, which could never fail the product |
| `drive.rs`, `snapshot_restores.rs` | Each forgives less |
| `a_mount_of_the_live_tree_says_that_it_does_not_serve_snapshots` | Replaced by a test that it does, which still refuses writes |
| `a_burst_is_served_and_a_standing_queue_is_shed…` | Went with its mechanism. The new queue has its own tests, and a simulated flood |
| `a_user_with_many_long_listings_takes_turns…` | Follows the new interface. It no longer asserts that such a user's cheap call is served at once |
| `three_regions_are_whole_after_an_upgrade_with_no_reboot` | Goes on to a promotion |
| The simulator's checkers | They take the primary from the client's map. With one primary nothing changes; a read that spans a change is checked as neither region's |
| `the_reserve_grows_with_the_store…` | One more assertion |
| Three tests in `crowding.rs` | The time is passed in. The assertions are the same |
| `warm_reads_ask_no_node…` | Makes a directory before the first look, since the cache may now keep its absence, as R6 allows |

The audit's own changes are in [auditing-creates-and-promotions.md](auditing-creates-and-promotions.md). Their author wrote this page, so they are not reviewed here.
