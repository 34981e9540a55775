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

**Twenty-four of the first 31 finds in the fixes were new faults, and 26 of the next 57.** Each of those fixes had passed its own script and the tests near it.

The rehearsal of the upgrade from the real 0.2.0 found 2592 once it had a full quota in its load. One later run, at a load average of 200, failed: an old `ln` under a quota ended as unknown, "the node has not caught up". Nobody has found out why. The next, on later code, passed.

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
| A node that is added after a move takes itself for deposed | By reading, only until it hears a newer map |

## Leads that nobody has tried

- A `chmod` of a linked file may be dated before a move that was answered earlier. `ConfirmSite` after a promotion.
- Seed 3 of `reaping_races_moves…` once left a shard without a leader, on a build from before the fixes of 2403 to 2412.
- `admin drain` and `--cancel` carry no request id, so a delayed copy of one may undo the other.
- A mapping's first touch moves a descriptor that has read an older version, as in 2736.
- An unfinished version of an update in place is dropped whole if its base is gone or closed.
- Retention runs on while only the coordinator, or some shard, waits for `vouch`.
- The fix of 2802 may undercount a quota by one version. Since 1936, a removed file's uploaded bytes count against no quota.
- No tester has run 2563, 2565, 2591, 2598, 2700 to 2704, 2302, 2303, 2306, 2314, 1943, or most of 2760 to 2772.

## Open bugs whose tests show less than their rows

- 2313: the script kills a mount and its child, and the callers did not hang on Linux 7.3. A script for the drain that never ends did not show that either, in two forms, and was removed.
- 1942, 1946, 2123, 2214 and 2306 each have several parts, and a test for only one or two.
- 2850's test shows that one hash tries a guess against all files. It makes no 2^33 of them.

## Changed tests that a second reader found less strict

| Test | What it has lost |
|---|---|
| `a_power_cut_of_all_voters_needs_no_witness` | With two regions it writes only after `go-alone`. Its state cannot be told from 2567's |
| `a_file_with_two_names_outlives_either…` | No removal races the restart or the `vouch` |
| `a_walk_keeps_room_no_longer…` | It syncs before it demands the lost instant |
| The simulator's driver, and the fault runner's backlog | They take "busy" for a refusal without demanding load. The driver calls the one-step restore, not the command's |
| `warm_reads_ask_no_node…` | It no longer kills the mount, since the kernel keeps nothing |
| The mount's model | Three more choices, beside three stricter rules |
