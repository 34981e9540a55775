# 305: a write through `O_SYNC` returned, and a kill lost it

**Showed.** `305-o-sync-write-is-not-saved.py`, with `O_SYNC`, `O_DSYNC` and `RWF_DSYNC`.

**Cause.** The kernel sends no `FSYNC` for a file that bypasses the page cache. It sets the flag in the `WRITE`, which the mount ignored.

**Fix.** Such a write saves the draft before it returns. If the cluster refuses the save, the write says `ETIMEDOUT` and not `EROFS`, since its bytes stay in the draft for the next save.

**Test.** The script.

**Cost.** A save for each such write. One that changes saved bytes sends the whole file.
