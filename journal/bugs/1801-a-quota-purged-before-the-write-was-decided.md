# 1801: a full quota purged a failed job's last good version

**Found by.** The review of f470ff93.

**Showed.** A job replaced a good checkpoint by a bad one and then wrote a crash dump. The dump's write erased the good checkpoint, seconds after its replacement.

**Cause.** The ledger made room *before* a write was decided, and by whole classes: all of a user's versions of one kind and age, down to an age of zero. Even a question about room, which a mount asks at each `write`, began a purge.
So history went for writes that were refused or abandoned, and more of it than any write needed. 1802 to 1804, 1811, 1812 and 2416 are other faults of the same purge.

**Fix.** The purge is now three steps, in `metadata/src/quotas/`.

1. *Admission plans* (`planning.rs`, `vetting.rs`). The ledger lists the user's versions in the documented order, vets each, and stops when they have enough bytes. It then reserves the write's room beyond the limit, as a *loan*. A question about room gets the plan's answer and no loan.
2. *The commit decides* (`loans.rs`). When the write has succeeded, the ledger reads the sums again and purges only as many of the lent versions as the limit is exceeded by. So a repeat of an applied request, or a save that changed nothing, purges nothing.
3. *One collector erases* (`collector.rs`): see [1802](1802-a-quota-purged-a-file-that-a-cut-off-region-had-open.md).

Vetting follows a version forward through replacements, moves and restores. The newest restorable version before a listed file gives way only to a write of that same file.

A restore in place needs no bytes, so it could take back a lent version between the plan and the purge, and leave the quota exceeded. Every restore under a quota therefore asks the ledger, which lets one of the two through.

**Options that lost.** None of these was built.

- Purging in the write's own log entry: the versions are on any shard, so every such write would be a transaction over many.
- A plan that is only a sum, with the versions chosen after the commit: what was opened or restored in between would leave the quota exceeded.
- Purging a little more than is needed, to spare the next write its plan: it can take a small file that nothing needed. A long list of versions is kept for a minute instead.

**Cost.** A write is refused where only last earlier versions of other files could make room, so a job that moves a new file over the old one needs room for three versions. One user's writes that need history go one at a time; that was not timed.
`quota list` can show more than the limit between a commit and its purge. If both the ledger's node and the write's node die in that moment, the quota stays exceeded by that write until its user writes or purges again.
While the primary's metadata nodes run two releases, a write that needs history may be refused or told to retry.

**Test.** `1801-failed-job-in-a-quota-purges-its-last-good-version.py`, and `keeper/purging.rs` in the simulator, whose `a_version_is_either_restored_or_gives_way` has the race.
