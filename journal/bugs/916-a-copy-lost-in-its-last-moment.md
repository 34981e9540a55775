# 916: a copy that its disks lose in their last moment can count (open)

**Shows.** In the simulator, all three disks of a volume come back from snapshots that lack their last half second, in which they took some copies. The node that has those chores keeps running, and its report
takes some seconds to be logged. `sync --contents` then returns 0 and `status` says OK, though the region has no block of those files. The origin still has them. A reader or `check` in the region finds the gap.

**Cause.** Such disks look as if they had only been restarted ([122](122-disks-rolled-back-a-moment.md)). The audit after a restart skips files whose chores are queued, and here it ends before the report is logged.

**Tried.** [914](914-old-reports-of-copies.md) has the audit look for queued files where disks are known to have lost blocks, and has a long copy confirmed again. That leaves this case, in which the disks must restart
and be audited within the six seconds or so that a report can wait and travel.

**Not tried.** The same audit after every restart would keep a region that returns from a power cut degraded until its whole backlog was copied, and would call the backlog lost if the origin were away.
A sound fix has the report carry the time at which the disks were asked, has the shard refuse an old one, and delays the audit by as long. That changes the log, and slows every restart of a region.

**Test.** `even_if_the_disks_lack_only_their_last_moment`, which is expected to fail.
