# 1013: root's mount could not update a write-only file in place

This was the part of [965](965-write-only-file-in-place.md) that a client can mend.

**Showed.** Another user's file of mode 622. A write before its end gave `EIO`, and a truncation to any length but 0 gave `EACCES` at the close (D2).

**Cause.** The new version is made of the old one's bytes, and the mount read those with the opener's rights.

**Fix.** It reads them with its own, but only for a draft that began as that very file and has followed no other (`Draft::prepare_rewrite`). Every open of such a draft is checked against the file's own permissions.
The save is still the user's, and can only become the successor of that version.

**Tried.** Without that condition it leaks: a user whose `O_RDWR` create loses to another's reads the winner's file from the spool.

**Test.** `1013-write-only-file-cannot-be-updated-in-place.py`. `1013-write-only-file-leaks-nothing-to-its-writer.py` tries six ways to the bytes, and fails if the condition is taken out.

**Cost.** One more lookup for such an update.
