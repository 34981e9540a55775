# 523: a voter whose disk is over half full never catches up

**Open.**

**Showed.** A voter that used 60% of its disk was away until the log had moved on. It pulled snapshots, filled its disk, and stopped at every start.

**Cause.** Snapshots are written beside the old states. fjall frees those only when their tombstones reach its last level, and a compaction needs room for its whole output.
Under plain writes, a store of under 1 GB took up to 400 MB more for a moment.

**Done.** `status` says when a metadata node's disk is nearly full, and operations.md says how much room it needs.

**Failed attempts.** We limited the snapshots under way by the free room, and had the writer push the upper levels down in steps of 8 MiB tables once they took a share of that room.
With an eighth, the script passed its one run, with a peak of 1,429 of 1,752 MiB. With a fifth both runs failed, and with a tenth and fewer levels both filled the disk. All ran on an overloaded machine. fjall's own
compactions go on beside ours, and a compaction of one chosen range cannot be written outside the library. None of this was kept.

We did not try dropping the old states first, or a store that was set aside: either may be the last copy. A keyspace for each state would give room back at once, and is what to try next.

That has not been built, and reading shows a danger in it. A keyspace, like fjall's `drop_range`, is dropped outside the journal. A store that [loses its journal](108-a-store-without-its-journal.md) goes on from its tables as an older store,
whose checkpoint would then name a state that is gone, and rows would be missing without any error. So the new checkpoint must be in a table before the old state goes, and the numbers that show a missing write must cover every keyspace.
A few fixed keyspaces, each with a share of the groups, need no dropping: each can be compacted whole, in that share of the room.

**Test.** `voter-with-a-disk-over-half-full-never-catches-up.py`, which is expected to fail.
