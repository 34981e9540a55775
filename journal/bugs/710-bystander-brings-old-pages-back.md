# 710: another reader brings old pages back under a `flock`

**Open.**

**Showed.** A read-only descriptor was granted a `flock` on a file that had been rewritten since its open. Another process on the mount then read the old version, and the holder got those bytes in place of `ESTALE`.

**Cause.** All who have a version open share one kernel inode and its pages. The kernel serves a cached page without asking, and the mount can fail only the reads that reach it.

**What is mended.** If nobody else has the old version open, the descriptor now moves to the new one (328). If somebody has, an `fcntl` lock through it fails.

**What is left.** Failing the `flock` too would close the gap, but would break `flock FILE command` beside any reader of the file, which works. Dropping the pages after each of the other's reads was reasoned
about and not built: it leaves a window, and can make that reader start over without end. `FUSE_AUTO_INVAL_DATA` would have the kernel ask before each read, at the cost of a request for every cached read.

**Test.** The script, which is expected to fail. Open the file after taking the lock, or open it to write.
