# 1005: disks lost new blocks of old files, and no audit looked for them

**Showed.** In the simulator, a region copied a backlog that was older than `abandon_after`, and its disks came back from snapshots that lacked that moment. `sync --contents` returned 0 with none of those
blocks there. The same happened to old spans that the region had just got back after a loss.

**Cause.** The audit after a restart ([122](122-disks-rolled-back-a-moment.md)) reads only the records of files that could have been open. But a copy or a repair stores blocks of files of any age.

**Fix.** Each shard notes when a region last reported the copy of an older file, and the registry when a volume last got back lost spans or passed an audit of all records.
If the audit after a restart reaches back to that time, it reads all records: of that shard, or for that volume.

**Test.** `and_if_the_files_are_older_than_any_that_can_be_open` and `old_files_that_an_audit_fetched_in_the_last_moment_are_fetched_again`.

**Cost.** If all disks of a volume restart together, and one of them has no block of a file born more than 30 hours after such a time (with the default `abandon_after`), the audit is the long one.
Until it ends `status` says DEGRADED and `sync --contents` waits. That has not been timed. The registry has a new table.
