# 916: a copy that its disks lost in their last moment counted as made

**Showed.** In the simulator, all three disks of a volume came back from snapshots that lacked their last half second, in which they had taken some copies. The node that had those chores kept running, and its report
took some seconds to be logged. `sync --contents` then returned 0 and `status` said OK, though the region had no block of those files.

**Cause.** Such disks look as if they had only been restarted ([122](122-disks-rolled-back-a-moment.md)). The audit skips files whose chores are queued, and here it ended before the report was logged.

**Fix.** A fencing token. The registry notes when each volume was reported as suspect. Before an audit reads a shard's records, it has the shard log the latest such time (`Task::Suspect`). Chores are read together with that time,
a report names it, and the shard ignores a report that names another. So a copy is either logged before the audit, which then looks for it, or its disks are asked again after they lost it. No clock or timeout is involved.

This replaces the two partial fixes of [914](914-old-reports-of-copies.md). One of them had the audit call a backlog lost while its origin was away. The time also replaces a count that began again at zero,
with which an audit that had stalled could clear a later report of the same volume.

**Not chosen.** Refusing reports by their age, and delaying the audit by as long, would slow every restart, and a slow link would get no report through. Auditing the queued files would keep a region degraded until its backlog was copied.

**Test.** `even_if_the_disks_lack_only_their_last_moment` and the two after it, `a_backlog_that_cannot_be_copied_is_not_called_lost_when_disks_go_back`, `a_report_counts_only_under_the_latest_suspicion_of_its_region`
and `a_late_audit_does_not_clear_a_volume_that_was_cleared_and_reported_anew`.

**Cost.** Each pass of an audit logs one entry on each shard, and cannot begin while the primary is out of reach. It could not end then before either. After a volume is reported, the region confirms again
every copy that it had not yet reported, of any volume. `Task`, the reply to `Chores`, `ListRecords`, `Suspicion` and a shard's row for each region have changed. None of this has been timed.
