# 4145: a file that a restore has left with two names keeps its room for good

**Showed.** One replica set is restored from before a file was moved to another, so both list it. After both names are removed and the retention has passed, its blocks are still there. That is the price of [1001](1001-a-file-with-two-names-after-a-restore.md).

**Why it is open.** A purge names no owner and may be repeated. So the file's home cannot tell two purges by two owners from one that was sent twice, and in the second case the other name is still listed. It keeps the blocks in both.
Purges that name their owner would mend it, with a count that the home stores. That changes a log entry, for room that only `vouch --accept-loss` can leak. That command now says so.

**Test.** `the_room_of_a_file_with_two_names_comes_back_once_both_are_removed` is expected to fail.
