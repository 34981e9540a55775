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
| the core at 7429db73: wrong clocks, sick disks and cuts in three regions | 3300 to 3306 | not compared | Nothing, in about 159,000 calls. It put five alarms down to 1935 in its harness, having inspected one |
| clients at 7429db73: the programs that users run | 3330 to 3347 | five | Nothing, in 6,302 calls under faults, 201 rounds of rsync, tar and make, and 1,336 imports |
| the operator's tools at 7429db73: each stage of an upgrade | 3360 to 3365 | three | Every file was in the tree or an export, after about 240 restarts and 21 promotions. It checked no order of calls |
| the lease of an unended stream, and bind mounts | 3500 to 3505 | four | Nothing, in 262 jobs under 11 faults |
| the fourth fixes to quotas, S3, import and Python | 3520 to 3526 | three | Nothing, in about 2,500 calls |
| the fourth fixes to the core and to `admin` | 3540, 3541 | one | Nothing, in about 1,500 calls beside nodes of 0.2.0 |
| the fourth fixes to the mount's writes and locks | 3560, 3562, 3563 | three | None was run |
| the last fixes to cuts, S3 and Python | 3580, 3581 | two | None was run |

**Twenty-four of the first 31 finds in the fixes were new faults, and 26 of the next 57.** Each of those fixes had passed its own script and the tests near it.
Two later fixes were undone for what testers found in them: those of [3161](bugs/3161-a-mv-elsewhere-publishes-a-cut-off-stream.md) and [3108](bugs/3108-a-spooled-file-hangs-with-its-spool.md).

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
| Retention runs on while only one group waits for `vouch` | True, a loss, and mended: 3460 |
| A `chmod` of a linked file is dated before an earlier move | True on the state machines, and mended: 3461 |
| A storage node that is cut from one replica set keeps its shards | True, and mended: 3462 |
| An append gets `ESTALE` while another mount renames over the file | True, but only at its close, which is the documented error |
| `tail -F` misses a line after another mount has emptied the log | Not seen again in 515 emptyings |
| A put of a busy key gets 500, "the node does not lead that group" | With starved voters, that is the last failure of a write that is still in doubt at its deadline |
| A purge in seed 5 of `the_counts_stay_right_while_nodes_fail` left a version | A bug, and mended: 3400 |
| A writer in `racing_replacements_never_mix` got `ESTALE` once | Probably 3420, which is mended. The run left no trace |

## Leads that were followed later

| Lead | Outcome |
|---|---|
| One of 1,675 files did not match | **It cannot be settled.** That sentence is all that was kept: not the file, the checker or the kind of mismatch. The same tester found [3060](bugs/3060-import-in-a-rebuilt-region-skipped-its-lost-files.md) and [3064](bugs/3064-lost-files-missed-what-a-restore-left-unreadable.md), each of which leaves a listed file unreadable, but nothing ties it to those. Keep the record of an alarm |
| Five alarms were put down to 1935, and one was inspected | Likewise. [4420](bugs/4420-a-killed-writer-was-saved-once-when-the-mount-lacked-descriptors.md) also saves a killed writer's half, so they need not all have been 1935 |
| The quota's collector may erase what a walk needs just after a cut | Not seen in 108 simulated cuts, which began 200 to 945 ms after a walk and lasted 3 to 14 s. A reported hold stands while its region is away. By reading, one that was not yet reported can lose a race of half a second at the cut's end, and the walk then says "purged" |
| `cat` of a log with a lost append stops one readable append early | True: 5,000 of 10,000 bytes in the script of 115. The piece that it reads at a time fails as a whole. It exits with 75 after a true prefix, and `restore --at` gives all that is safe, so no promise is broken |
| With a full quota on `/`, root cannot revoke a moved S3 key | True, and mended: [4500](bugs/4500-revoking-a-moved-key-needed-room.md) |
| `fs.copy(recursive=True)` skips files that move meanwhile | True, and mended: 4002 |

## Leads that nobody has tried

- Seed 3 of `reaping_races_moves…` once left a shard without a leader, on a build from before the fixes of 2403 to 2412.
- With `region_grace` at 5 s, listings said "retry" in two long cuts, which is near 2311.
- A drain and copying stuck once for over 2.5 minutes, in a cluster of both releases with promotions during drains. About 20 more tries did not repeat it. In those runs `check` sometimes exited with 1, and passed at each end.
- Other code than the quota's collector may trust a birth that is dated ahead (3301): `restore --at`, `lost-files`, and audits after a restart.
- `Pass::keep` leaves out long joins for snapshots. After one restore, `check` named appended bytes that belong to no entry.
- A log with a lost append cannot be restored after the retention if it was moved by `ln` and `rm`.
- A failed `fs.transaction` saves some partitions of a DuckDB `COPY`, and pyarrow's `delete_matching` is not undone.

## Left by the refusals

Two fresh testers found nine bugs in and around these fixes: 4380 to 4382, and 4400 to 4405. Five came from the fixes, and one of those lost data (4400). No number or test covers the following.

- **Not run against by a tester:** killed mappers (4161), the refusals of 3100, 3422 and 3423, `umount -fl`, promotion, the upgrade, and the split write request, which was only read.
- **Fixes with no test that was seen to fail:** a note's flag that keeps an upload at a mount's exit, the wait for a first catch-up in 2419, 3440, 4010 and 4011. No test replays 4381's move from an old log.
- **Failures that nobody has explained,** all with unoptimised builds at a load of 200 to 500. `three_regions_are_whole_after_an_upgrade_with_no_reboot…` failed once, and its output was lost. The set-up of 2419's script was refused once. Trial runs of 4260's script could not tell, ten times. One round of the audit's `retried-objects` was flagged by its older model, and its record was cut short.
- **Wrong, and at first with no script:** a `put` that outlasts the retention lost a pruned prefix (4501, mended). The old length of a bound file (4502), the metadata of a range copy (4503) and a mapper's death before Linux 6.15 (4504) are open, each with its script.
- **Seen, not followed up:** an upload that a later mount takes up stays counted as unsaved. After another mount edits a running output in place, its own mount may not move it until the close.

## Fixes that no tester has run against

- Only read: 2704, 2766, 2831 to 2833, 2841, 3004, 3007 to 3009, 3140, 3146, 3242, 3243, 3281, 3300, 3301, 3334, 3401, 3420, 3461 and 3481.
- Only their own scripts were rerun: 2565, 2701, 2707, 2760, 2761, 2767, 2771, 2772, 3121, 3125, 3220 to 3225, 3260, 3282, 3302, 3363, 3365, 3421, 3463 and 3540.
- Not looked at: 3303, 3400, 3521 to 3523, 3560, 3580, 3600 and 3612.

## Failures on a starved machine that nobody has explained

- `test_forked_workers_publish_and_read_while_nodes_are_killed` had a save end as unknown, "the node cannot be reached". It ran at a low priority, at a load average of 200.
- With the machine's memory full, at a load average of 650, one test of `net` and 13 of Python failed. Most said "overloaded" or ran out of time. One, `test_a_transaction_foresees…[moved-west]`, raised nothing, which by reading was 3580.
- At a load average of over 200, `125-close-succeeds-onto-disks-that-were-given-up.py` and `524-store-stops-for-good-after-a-slow-compaction.py` each once could not tell, since a wait ran out.
- `1822-quota-is-exceeded-below-a-directory-that-was-just-moved-in.py` failed five of seven runs of a debug build, at a load average of up to 530, and then held in eight of eight. A move waits only 10 s to be counted, which may be why.

## Open bugs whose tests show less than their rows

- 2214 has several parts, and a test for only one or two.
- 2123's script failed with `CONTROL=1` too, once on each of two binaries, before the fix of 3303.
- 2850's test shows that one hash tries a guess against all files. It makes no 2^33 of them.

## Changed tests that are less strict than they were

| Test | What it has lost |
|---|---|
| `a_file_with_two_names_outlives_either…` | Its race with the restart and the `vouch` is a test of its own, with a retention of 8 s for 2 s |
| The simulator's driver | It takes "busy" for a refusal once a fault has delayed an answer. Seeds that move or remove directories call the one-step restore, not the command's |
| `it_is_kept_if_nobody_vouches…` | Its storage nodes lose power too, since they would now notice its rollback |
| `a_reader_beside_a_writer_waits…` | It opens the name again where it called `stat`, as 3106 requires |
| `seeds::catches_*` | They search 5,000 seeds, where they searched 100 to 2,000, since any change of a client's calls shifts the schedules. So the seeds that CI sweeps need not catch each planted bug. The catching seed must now pass without the bug |
| The script of 3224 | It aims at 100 copies, but gives a verdict with 10 |
| `it_waits_for_a_runnable_thread…` | It has one more stage, but no longer checks that a caller does not wait for itself |
| The simulator's count of blocks' bytes | It leaves out payloads of exactly 8 bytes. Those are metadata nodes' clock stamps, which the fix of 3460 sends all the time. This change has had no second reader |
