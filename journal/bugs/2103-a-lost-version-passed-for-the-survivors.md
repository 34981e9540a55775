# 2103: a version from a lost history passed for the survivors'

**Found by.** The review of f470ff93.

**Showed.** Both sides appended five bytes to one file. After the rejoin east read its lost append under a lock, and its update of the header undid west's confirmed append. The two versions also had one ETag.

**Cause.** A `Version` was the id of the last rewrite and a length.

**Fix.** A version also has a *fork*: a hash of its tail's id and branch. The first append after a loss already began a new tail or branch, so the two histories differ in it. Messages carry it, and logs do not. A client that has outlived an [era](2101-a-path-from-a-lost-history-was-used.md) looks the file up before a save that follows an appended version, and the leader takes the save only in the era of that lookup. The ETag of a file that the gateway has not hashed includes the fork.

**Options that lost.** Logging the fork would let the shard compare it in the step that writes, which is the better rule. It was not built, since it changes what is stored and would leave the loss in place until `finalize`.

**Cost.** Such a client makes one more lookup for each conditional save of an appended file. The ETags of appended or joined files that the gateway has not hashed change once, at the upgrade.

**Left.** A version whose fork was unknown was still compared by id and length. That was [2832](2832-a-version-without-its-fork-passes-for-another.md), and is mended.

**Test.** `a_version_from_a_lost_history_is_not_taken_for_another_of_its_length`, and `tests/regressions/regions/2103-version-from-a-lost-history-passes-for-the-survivors.py`.
