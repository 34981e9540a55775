# 1012: a write that the mount could not see was told no by its region's past

This was the part of [952](952-write-in-a-cut-is-told-no.md) that needs no cut.

**Showed.** As 934, where the mount may not trace the caller, has `--no-prefetch`, or is called through an `io_uring`, by a 32-bit program or by `bind`.

**Cause.** FUSE sends the same lookup for `stat` as for `unlink`. The mount took every call that it could not see for a read.

**Fix.** Only a call that is seen to read may be answered from the past. Before each lookup of any other whose paths are unknown, the region catches up (`mount/src/fs/refusals.rs`).
`--no-prefetch` still shows a call's registers, so its reads do not wait. If the primary is out of reach the lookup goes on, or gives `EROFS` if its call is seen to write.

**Tried.** To catch up only before a miss is cheaper, but left 10 of 10 false `EEXIST` from `mkdir`. Both ways were once dropped for their cost. But no promise is about speed, and P2 is broken without.

**Test.** `unseen-write-is-answered-from-the-past.py`. `unseen-mkdir-is-answered-from-the-past.py` has more calls, an untraced caller, and reads in a cut. Rings and 32-bit programs have only a unit test of how they are told.

**Cost.** On a writable mount outside the primary, each name in each path of an unseen caller waits for the primary. That is most callers of a mount that is not root's. `--read-only` avoids it.
As a cut begins such a read waits until the region notices. One run each, with a round trip of 100 ms:

| | Before | After |
|---|---|---|
| `ls -l` of 100 files, untraced | 0.14 s | 26 s |
| the same, traced or with `--no-prefetch` | under 0.1 s | under 0.1 s |
| an untraced `stat` as a cut begins | 0.02 s | 1.3 s |
| an untraced `ls -l` in the cut | 0.11 s | 0.19 s |
