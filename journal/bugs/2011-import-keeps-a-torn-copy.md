# 2011: import keeps a torn copy for good

**Found by** the review of f470ff93.

**How it showed.** A program overwrote a file with one `write` during an import. Half of the copy was old, the run exited with 0, and later runs skipped the file.

**Cause.** We compared the times before and after reading. Linux moves them when a write begins, so one that is under way at the open shows no change.

**Fix.** For a file whose ctime is under two minutes old, the import reads it, waits out the tick of that time, seeks for data (which waits for the inode's lock where the file system takes it), and hashes the file a second time.

**Options that lost.** Waiting until the ctime is some seconds old would never import a log that grows every second, and proves nothing about a slow write. Neither was built.

**Cost.** Young files are read twice. A writer that changes bytes without moving the times, as through a mapping, is noticed only if it does so while a young file is read. `--verify` finds the rest.

**Test.** `2011-import-keeps-a-torn-copy-for-good.py`, and `nor_has_one_whose_bytes_change_after_its_times_have_moved`.
