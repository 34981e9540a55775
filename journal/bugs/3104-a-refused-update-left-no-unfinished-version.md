# 3104: a refused update in place left no unfinished version

**Found by** a fixer of the mount, from a tester's lead.

**How it showed.** A user changed three bytes of another's file of 5 MiB. The owner set its mode to 600, and the close gave `EACCES`. Nothing was kept.

**Cause.** The spool has only the changed bytes of a large file. The rest was read from the saved version with the writer's rights, and an unfinished version ends before the first piece that cannot be read.

**Fix.** If that version is closed to the writer, root's mount reads it itself, and stores the result as root's. The manual already says that of one which holds bytes that its writer may not read.

**What cannot be kept.** If the saved version has been purged, or the mount has only the writer's credential, nobody there has the bytes between the changes. The version still ends before them, as the manual says, and so may be empty.

**The option that lost.** Zeros in their place would give bytes that nobody wrote, which was bug 1928. It was not built.

**Cost.** The writer must ask root for such a version.

**Test.** `3104-refused-update-of-a-closed-file-leaves-no-unfinished-version.py`.
