# 710: another reader brought old pages back under a `flock`

**Showed.** A read-only descriptor was granted a `flock` on a file that had been rewritten since its open. Another process on the mount then read the old version, and the holder got those bytes in place of `ESTALE`.

**Cause.** All who have a version open share one kernel inode and its pages. The kernel serves a cached page without asking, and the mount can fail only the reads that reach it.

**Fix.** If a grant cannot move a descriptor, the mount sets `O_DIRECT` on the holder's open files of that inode, so that each read reaches it. It borrows them by `pidfd_getfd` (`procfs/uncached.rs`).

**Test.** The script, and `a_holder_never_reads_a_version_that_an_earlier_holder_has_replaced`.

**Cost.** Such a grant starts a thread. The holder sees the flag in `F_GETFL`. For mappings, and holders that the mount may not trace, see [841](841-mapping-under-a-flock.md).

The fix of 841 has replaced this one: such a grant is refused.
