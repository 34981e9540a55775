# `rmdir` took the directory of a file that had been opened from afar

**Found by** the review of f470ff93.

**How it showed.** An open and a `write` had returned in the west. `rmdir` in the east succeeded, and the close gave `ENOENT`.

**Cause.** The lease on the directory began only when its request reached the primary, half a round trip after the open had returned.

**Fix, options and cost.** As for [1909](1909-create-from-afar-returned-early.md): the open waits. The lease is asked for alongside the check of the path, so it adds no trip there.
A create whose last lookup had already caught up with the primary, as one through a symbolic link does, did not wait for the lease either. It does now, at one more trip for the first new file in a directory.

**Test.** `a_new_file_keeps_its_directory_as_soon_as_its_open_has_returned`.
