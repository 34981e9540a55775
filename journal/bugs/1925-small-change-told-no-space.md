# A small change to a large file was told `ENOSPC`

**Found by** the review of f470ff93.

**How it showed.** 4 KiB into a sparse file of 64 GiB gave `ENOSPC` in an empty cluster of 4 GiB.

**Cause.** Any write before the end asked for room for the whole length.

**Fix.** The rewrite of a large file asks for the bytes written since its last save. Counting the spans that they split would need the file's layout at each write.

**Cost.** Those spans may turn out not to fit at the save.

**Test.** `1925-small-change-to-a-large-file-is-told-no-space.py`.
