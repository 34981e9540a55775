# 3122: a link or copy of many pieces cannot be read after a restore

**Found by.** The author of the fix of [2833](2833-a-young-link-cannot-be-read-after-a-restore.md), which leaves it.

**Showed.** One replica set is restored from a backup. A link or copy that was made since, and that another set lists, says "retry" if it has over four extents or over 1 KiB of inline ones, if its source is as young and has over four spans, or if it was made before `finalize`. `check` and `lost-files` name it.

**Cause.** Only the home had those extents and layouts, and the operator has given up the home's last writes with `--accept-loss`. A large file that was merely moved [fares the same](827-a-moved-file-loses-its-record-in-a-restore.md).

**Given up.** Two fixes have moved this bound, and neither can remove it. A file may have thousands of extents and spans, and an entry, which every lookup and each version in the history carries, cannot repeat them all. Inline extents are on no storage disk, so no search could find them. Nor do the blocks tell which of a span's attempts was saved, or in which order a copy has its records. To keep all of that in a second set is to replicate the set, and that one could be restored too. Before `finalize` nothing new may be stored.

**Test.** `a_link_of_a_young_file_of_many_appends_can_be_read_after_a_restore` is expected to fail.
