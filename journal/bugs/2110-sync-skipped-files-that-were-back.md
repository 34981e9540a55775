# 2110: `sync --contents` after a rejoin skipped the files that were back

**Found by.** The review of f470ff93.

**Showed.** Right after a rejoin it exited with 0, and said that no region has a file which the rejoined one could read. With that region off, the file could not be read.

**Cause.** A copy that no region can serve is marked as lost, and is not waited for. The mark lasted until a storage node next tried that copy, up to ten seconds after the region or a disk had returned.

**Fix.** `sync --contents` takes no old verdict. For each shard with such marks it has a storage node look again (`LookForLost`), by a map at least as new as any node's, and then waits for what was found.

**Options that lost.** Clearing the marks at a rejoin would not cover disks that return, and `status` would say for a while that nothing is lost. It was not built.

**Cost.** While files are lost, each `sync --contents` asks the disks about each of them, and says "retry" if no storage node of its region answers.

**Test.** `a_file_that_was_called_lost_is_waited_for_as_soon_as_its_region_has_rejoined`, and `tests/regressions/regions/2110-sync-contents-after-a-rejoin-skips-the-files-that-are-back.py`.
