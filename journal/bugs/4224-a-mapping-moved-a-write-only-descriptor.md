# 4224: a child's mapping moved its parent's write-only descriptor

**Found by** adding a case to the test of 3101.

**Showed.** A parent had read a count through one open, and had the file open with `O_WRONLY`. Another client replaced the count, and a child touched its mapping. The parent's update then went into the new version, with no error.

**Cause.** A mapping's claim takes along each open of the same inode that has read nothing, since that may be mapped later. But an open that cannot read cannot be mapped.

**Fix.** Such an open stays behind, so its write gives `ESTALE`. That costs nothing.

**Test.** The second case of `3101-first-touch-of-a-mapping-lets-an-update-undo-a-save.py`.
