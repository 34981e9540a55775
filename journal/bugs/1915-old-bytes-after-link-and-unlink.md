# A lock showed old bytes after a move by `link` and `unlink`

**Found by** the review of f470ff93.

**How it showed.** Another mount moved a file so, and updated it under its lock. A reader that had it open was granted the lock, and read the old bytes.

**Cause.** The file's trail ended at the removed name, and that last entry was taken for its newest version.

**Fix.** A trail that ends at a linked entry shows nothing. The mount tries the other names under which it has seen the file. Failing that, a reader is refused the lock, and a draft's reads give `ESTALE`.

**The option that lost.** The list of a file's names could lead there, but it is deleted when one is left.

**Cost.** Such a descriptor must be opened again, even if the file has not changed.

**Test.** `1915-lock-shows-old-bytes-after-a-move-by-link-and-unlink.py`.
