# 2566: a snapshot that had lost files in a restore was listed as sound

**Found by.** A tester of restores.

**Showed.** Copies and then snapshots were made after a backup of one set. After its restore, the snapshots whose manifests lay elsewhere were not listed as damaged, and their copies could not be read.

**Cause.** The pass marked a snapshot only for a lost page.

**Fix.** Most such copies now [come back](2590-a-link-lost-its-bytes-in-a-restore.md). After that, the pass asks the home for the record and the extents of each file that is younger than its loss, and marks the snapshot if any is missing.

**Options that lost.** Having the step that holds the files say what is missing would save the calls, but changes that step's outcome. It was not built.

**Cost.** One or two reads for each such file, only in a snapshot that a shard has lost its part of. It needs no `finalize`.

**Test.** `one_with_a_copy_that_its_home_has_lost_is_whole_and_one_with_a_lost_append_is_damaged`, and `tests/regressions/storage/2566-snapshot-that-lost-files-in-a-restore-is-not-listed-as-damaged.py`.
