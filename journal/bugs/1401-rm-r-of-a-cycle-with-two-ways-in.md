# 1401: `rm -r` said "directory not empty" in a cycle with two ways in

**Showed.** `every_listed_name_can_be_used_and_removed`, with seed 351, after one replica set was restored alone.

**Cause.** Such a restore can leave a cycle of directories. `rm -r` [took the name that closes the cycle](961-a-name-that-a-shard-got-back.md) for the second name, which `rmdir` drops whatever is in the directory.
But if the cycle can also be entered elsewhere, the coordinator may have confirmed that way. Then the closing name is the true one, its directory is not empty, and the second name is one further up on the caller's path.

**Fix.** Once it has met a cycle, `rm -r` passes over names that are not empty, and so gets to the second name on its way back up. The removal of the top still says whether anything is left. Without lost writes there is no cycle, and nothing changes.

**Test.** `a_tree_with_a_cycle_is_removed` runs seed 351. Of 400 seeds it alone failed without the fix, and none with it. That shows that a cycle was met. The second way in is inferred from the code.

**Left.** A seed depends on schedules. A test that built the cycle by hand never ended, with or without the fix, and was dropped. It made and removed a directory until that landed on a chosen replica set, which is the suspect, but that was not checked.
