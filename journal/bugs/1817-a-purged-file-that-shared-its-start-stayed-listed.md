# 1817: a purged file stayed listed after a restore, if a copy had its first bytes

**Found by.** The review of f470ff93.

**Showed.** The name stayed, `cat` exited with 75, and `status` said OK.

**Cause.** The pass took a file's first span, or all of its ids together, to speak for it. Since files share records, a purge can take some and leave others.

**Fix.** A version is removed again if any of its ids is purged, or if the first span of any of its records is erased.

**Options that lost.** Looking only at the last record would miss a patch in the middle. It was not built.

**Cost.** After a `vouch`, the pass asks one disk for each record, where it asked one for each file.

**Test.** `1817-purged-file-that-shares-its-start-stays-listed-after-a-restore.py`; `a_purged_file_is_not_listed_though_a_copy_has_kept_its_start` in `keeper/branches.rs`.
