# 4141: a host can have a young file purged early, through a quota that an admin has set

**Found by.** Going through a host's calls for [4006](4006-a-host-erased-history.md).

**Showed.** A host moves another user's file below a quota, takes it over, removes it, and fills the quota. The removed version gave way, and could not be restored, however old the file was.

**Cause.** A mount sends those very calls when a user moves a file in, removes it and writes another, and W4 promises that user the room. The server sees one credential and one uid in both cases.
So with this credential no design has all three of these: a job rewrites a file for ever; its quota bounds the disk that it takes; every version lasts for the retention period. The choice is only which versions are erased.

**Narrowed.** A write now erases only versions that lived for less than the retention period. An older one is *spared*: it stops counting and stays restorable (`metadata/src/quotas/sparing.rs`).
The age is that of the contents' id, which no move, `chown`, append or restore changes. Every version that is spared now was stored at one instant, a retention period ago, so they take at most the limit once more.
The rule does not ask who writes, since a host could hand a file to an honest user whose next write would purge it.

| Option | Against |
|---|---|
| Refuse a host's write the room of history | A job on a mount that rewrites a checkpoint stops until the retention has passed |
| Spare all that gives way to a host | A mount's loop of rewrites fills the cluster, which is what quotas are for |
| The same, until storage is short | One job keeps the cluster at that mark, and a host that fills the disks erases everything again |
| Spare what was saved outside any quota | It needs a mark on every file, and leaves every team's own directory exposed |
| Spare by a shorter age, a 24th of the retention say | The disks then hold up to 25 times the limit |
| A proof of each user's identity that a host cannot forge, as Kerberos gives NFS | It alone would end the bug, for users who have no job on that host. It needs a credential for each user on each mount |
| **Spare what had lived for the retention period** | Chosen. Such a file leaves the disks when its retention ends, as it does without a quota, and not within seconds |

Only the last was built.

**Wrong guess.** We meant to store "spared" as a version that shares all its bytes with the next, which needs no new field. But a restore in place hands that discount to the version that it replaces,
so a loop of rewrites and restores would have kept any number of young versions uncounted.

**What remains.** Files younger than the retention period can still be erased. And a file is as old as its first bytes, so a user who keeps many empty files for that long can grow and remove each, and all are spared.
A snapshot keeps young files too, until the retention period after its deletion. A cluster with no limit on bytes is not exposed.

**Tests.** `keeper/sparing.rs` in the simulator. `tests/regressions/quota/4141-*.py` uses a young file, and is expected to fail.
