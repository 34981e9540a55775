# 6201: a quick job within its quota filled a small cluster

**Found by** the script of [2620](2620-a-job-filled-the-primary-while-a-region-was-away.md), in CI and then in two runs of three. It came with the fix of [4141](4141-a-host-has-history-give-way.md).

**Showed.** After 14 scratch files of 10 MB in a quota of 25 MB, another user's save got `ENOSPC`, on disks of 150 MB.

**Cause.** History counts from 85% on, by the last answer known. Disks report every 500 ms and a node asks as often, so the job wrote the next tenth of the region before anybody knew.

**Fix.** A node counts the bytes of the blocks that it has let be saved below quotas since the disks' reports that it knows. If three copies of those could have made a region short, the next such save waits for a newer answer.

The first version counted what each write was charged, before the ledger had answered. A tester of that fix read that moves, copies and refused writes would then hold up every user's saves.

**Options that lost.** To take the region for short in that case would give `EDQUOT` at 60%. To count at the ledger would miss rewrites of the same length, which never reach it. To ask the disks for each write costs a call to every storage node. None was built.

**Cost.** Nothing where a region has 1 TiB left below the mark, or where a node admits less than 0.7% of a region in 1.5 s. Otherwise a write near the mark waits up to 1.5 s. Each node counts alone, so jobs on several leaders can pass the mark by as many times that.

**Test.** `a_job_that_rewrites_faster_than_disks_report_leaves_room_for_others` and `moves_into_a_quota_hold_up_no_save` in `maintenance/spared_history.rs`, and the script of 2620.
