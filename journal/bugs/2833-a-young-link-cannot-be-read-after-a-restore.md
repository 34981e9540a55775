# 2833: a young link could not be read after a restore

**Found by.** The author of the fix of [2590](2590-a-link-lost-its-bytes-in-a-restore.md), which left it.

**Showed.** After its home was restored, a link or a copy could not be read if its source was younger than the backup too, or had a short append.

**Cause.** Its entry repeated only hashes of its records' ids. Those find a record that the home still has, but cannot make one again.

**Fix.** The entry of a joined file repeats up to four extents whole, with up to 1 KiB of inline bytes and four spans of their layouts, which the home sends with its vote. The pass writes the missing records from those, and then the join. That covers a patched file too. Such a record is purged with its last share, unless the pass meets its owner. The ids would let a copy's reader lock the original, so they are taken out wherever an entry is veiled for a user.

**Failed attempt.** "Let a joined file's entry repeat its extents and their layouts" put the extents in place of the hashes. The test of the formats refused that, rightly: entries that earlier builds had stored would have been misread. The extent is now an added field of a piece.

**Cost.** The entry of a link or a copy is as long as that of a short file. It covers only those that are made after `finalize`.

**Left, as [3480](3480-a-link-of-many-pieces-after-a-restore.md).** What is too long for an entry.

**Test.** `so_can_a_link_of_a_file_that_is_younger_than_the_backup`, `a_young_original_that_was_moved_away_outlives_its_copy_after_a_restore`, and `2833-young-copy-cannot-be-read-after-a-restore.py`.
