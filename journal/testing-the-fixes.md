# Testing f470ff93, and then its fixes

Each tester was a model that had written none of the code. It read a mechanism, staged its worst case on real processes, and showed that a control passes. The machine's load average was 130 to 300.

## What was found

| A tester of | Finds | Of which the fixes had caused | What its recorded load showed |
|---|---|---|---|
| the core | 2501 to 2507 | | Nothing, in 208,486 calls under 282 faults, 52 of them power cuts that dropped unsynced writes. Its checker has no locks, quotas, S3 or old disks |
| clients and connectors | 2530 to 2553 | | Nothing, in about 16,000 calls under 46 faults |
| the operator's tools | 2560 to 2571 | | Nothing, in 22,379 writes across 27 moves, 39 placements and 42 drains |
| the fixes to the mount | 2600 to 2610 | nine | |
| the fixes to quotas, S3, import and Python | 2620 to 2632 | nine | Nothing, in 859 calls in full quotas |
| the fixes to consensus and to a change of primary | 2640 | one | None was run. Nor were changes of voters, or clients that outlive a rejoin |
| the fixes to restore, permissions and S3's conditions | 2660 to 2665 | five | None was run |
| the core at f07cf1b2: voters, and all that erases | 2700 to 2707 | three | Nothing, in about 271,000 calls under 344 faults and changes of voters. It searched for no linearization, and had no S3 |
| clients at f07cf1b2: the life of a file's bytes | 2730 to 2747 | nine | 2737 and 2739. No wrong byte in 554 random sequences against a local disk |
| the operator's tools at f07cf1b2: the loss of a region | 2760 to 2772 | two | Nothing, in 14 promotions and rejoins |
| the second fixes to restore, S3 and ids | 2900 to 2908 | six | None was run |
| the second fixes to the mount | 2920 to 2924 | four | Nothing, in 124 sequences and 1,677 turns under locks, with no faults |
| the primary's lease, and rejoins | 2940 to 2943 | two | None was run |
| the core at 13ad9f7c: transactions, lagging regions and bytes | 3000 to 3009 | one | Nothing, in about 162,000 calls. It put two alarms down to its harness |
| clients at 13ad9f7c: names and rights | 3030 to 3041 | four | Nothing, in about 4,100 calls under 34 faults |
| the operator's tools at 13ad9f7c: procedures that overlap | 3060 to 3064 | not compared | One of 1,675 files did not match. It suspects its checker, and did not prove that |
| readers of drafts, and the lease | 3220 to 3226 | four | Nothing, in about 10,400 calls |
| the third fixes to the core | 3240 to 3243 | one | None was run |
| the third fixes to the mount and to rights | 3260 to 3263 | two | None was run |

**Twenty-four of the first 31 finds in the fixes were new faults, and 26 of the next 57.** Each of those fixes had passed its own script and the tests near it.

The rehearsal of the upgrade from the real 0.2.0 found 2592 once it had a full quota in its load. One later run, at a load average of 200, failed: an old `ln` under a quota ended as unknown, "the node has not caught up". The likely cause is 3140, which gives the same error in the simulator.

## Suspicions that were settled

| Suspicion | Outcome |
|---|---|
| A leader that only hears a majority stays on in a one-way cut | No. A link counts only if it works both ways, and calls went on in 28 such cuts |
| Moves that the sticky bit denies lock another's paths | True, but it only slows them: 49 ms for 4 |
| A transaction that waits for a dead set blocks listings elsewhere | True by reading. It gives "retry" |
| The periodic save stores half of a rewrite beside an appender | Not by itself. A stranger's append does: 2552 |
| `admin replace` of a mistyped node exits with 0 | True, and mended: 2872 |
| The audit of losses takes purged files for lost | Not seen in 42 drains |
| A copy's hold or a relayed purge overtakes a settle; a stray is handed back twice | By reading, at most a false `ESTALE`, a leak of room or a failed close |
| A registry that is restored from before a drain | No loss. One volume stayed degraded, which is mended |
| `drain` by the id of a lost region's disk | Refused, by reading |
| A node that is added after a move takes itself for deposed | We first thought, by reading, only until it hears a newer map. That was wrong: 3062 |
| `ConfirmSite` after a promotion | By reading, it loses nothing |
| A gateway that is killed after it stops counting an upload's parts | By reading, the quota is exceeded by at most those parts |

## Leads that nobody has tried

- A `chmod` of a linked file may be dated before a move that was answered earlier. `is_among_intents` ignores a linked file's other names.
- Seed 3 of `reaping_races_moves…` once left a shard without a leader, on a build from before the fixes of 2403 to 2412.
- Retention runs on while only the coordinator, or some shard, waits for `vouch`. By reading that is so: `do_other_sets_serve` asks one shard of each set.
- A storage node that is cut from one of its region's replica sets failed `sync --contents`, once. It may go on claiming those shards.
- `tail -F` once missed a line after another mount had emptied the log. An append can get `ESTALE` while another mount renames over the file.
- With `region_grace` at 5 s, listings said "retry" in two long cuts, which is near 2311.
- No tester has run 2565, 2591, 2700, 2701, 2704, 2707, 2303, 2905, 2853, or half of 2760 to 2772.
- Nor 2805, 2831 to 2833, 2841, 2907, 2306, 3001, 3003 to 3009, 3030 to 3039, 3060, 3064, 3101, 3121, 3125, 3126, 3140, 3146, 3162, 3200 to 3202, 3220 to 3225, 3242, 3243, 3260, 3281 or 3282.

## Failures on a starved machine that nobody has explained

- `test_all_puts_of_a_busy_key_succeed` got one 500, "the node does not lead that group".
- `test_forked_workers_publish_and_read_while_nodes_are_killed` had a save end as unknown, "the node cannot be reached". It ran at a low priority, at a load average of 200.

## Open bugs whose tests show less than their rows

- 2123 and 2214 each have several parts, and a test for only one or two.
- 2850's test shows that one hash tries a guess against all files. It makes no 2^33 of them.

## Changed tests that are less strict than they were

| Test | What it has lost |
|---|---|
| `a_file_with_two_names_outlives_either…` | Its race with the restart and the `vouch` is a test of its own, with a retention of 8 s for 2 s |
| The simulator's driver | It takes "busy" for a refusal once a fault has delayed an answer. Seeds that move or remove directories call the one-step restore, not the command's |
| `it_is_kept_if_nobody_vouches…` | Its storage nodes lose power too, since they would now notice its rollback |
| `a_reader_beside_a_writer_waits…` | It opens the name again where it called `stat`, as 3106 requires |

The changes to `test_a_copy_stores_no_bytes_and_outlives_its_original`, `so_can_a_link_of_a_file_that_is_younger_than_the_backup`, and the scripts of 3064, 3224 and 3225 have had no second reader.
