# 3122: a link or copy from before `finalize` cannot be read after a restore

**Found by.** The author of the fix of [2833](2833-a-young-link-cannot-be-read-after-a-restore.md). Most of it has been mended as [3480](3480-a-link-of-many-pieces-after-a-restore.md).

**Showed.** One replica set is restored from a backup. A link or copy that was made since, and that another set lists, says "retry" if it was made before `finalize`. So does one whose list of pieces takes over 1 MiB, which takes tens of thousands of spans. `status` counts it, and `check` and `lost-files` name it.

**Cause.** Only the file's home had that list, and the operator has given up the home's last writes with `--accept-loss`. A large file that was merely moved, and appends of the lost time, [fare the same](827-a-moved-file-loses-its-record-in-a-restore.md).

**Given up.** Three fixes have kept ever more of the list in a second place. Before `finalize` there is no such place: 0.2.0 must be able to take over, so nothing new may be stored. Nor can the list be worked out afterwards. Inline extents are on no storage disk, and blocks do not tell in which order a copy has its records. The bound of 1 MiB is what one log entry of the coordinator has left beside the longest request. A longer list would have to follow in further entries, and so not in the step that confirms the link.

**How to avoid it.** Take a backup after the upgrade from 0.2.0.

**Test.** `a_link_whose_list_of_pieces_takes_over_a_mebibyte_can_be_read` is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
