# 3422: a first copy of an own log that has just been emptied can get zeros

**Found by** a developer, who wrote a test for what the fix of [3222](3222-a-copy-of-an-emptied-log-got-zeros.md) had left.

**How it showed.** A relative of a log's writer opens it to read, hands the descriptor on, and closes its own. The log is emptied before the first read. If that read is a `sendfile`, and a line is written at the same moment, it gives zeros up to the old length. `read` is not affected.
By reading, the same can happen if the log is emptied while the open is still under way, or if the mount may not look at the reader's descriptors.

**Cause.** The kernel fills up a short read with zeros if the mount has told it anything about the inode meanwhile. So its length must be lowered first, and only a call on a descriptor can do that. The mount knows of none.

**Options that lost.** We looked for a descriptor in the last reader as well (the commit "Refresh a view's length through its last reader too"). That mended [3421](3421-a-handed-on-reader-of-an-emptied-log-got-zeros.md), but this script still failed in two runs of two. Three further designs were not built:

- To make the `statx` when that first read arrives. The read keeps its page locked, and the answer to the `statx` may have to drop that page first.
- To refuse a short read while a notification is under way, as for [3224](3224-a-copy-of-an-own-log-ended-in-zeros.md). One can still begin before the kernel has taken the reply, and sound copies of a busy log would fail.
- To have the mount look up a name of its own that leads to the inode. That could work, but it waits for its directory's lock, which a rename of the same log can hold while it waits for the truncation.

**Fix.** The mount remembers the greatest length that the kernel may have for each view (`draft/view_lengths.rs`). A read into the page cache that would end short of it gets `ESTALE`, so the kernel has nothing to fill up.
That bound falls only when the mount has seen the kernel's length, by a second `statx` that asks nobody: the kernel may have discarded the answer to the first. A refused read shows the mount a thread that has the descriptor, so the next call succeeds.

We thought of refusing only for views whose refresh had failed. But a read that was answered just before that failure can still meet the notification after it.

**Cost.** A `sendfile` fails if it comes between a truncation and the refresh. With a truncation every 10 ms that was 973 calls of 9,360, in a debug build on a loaded machine. `read` never fails.

**Tests.** `3422-first-copy-of-an-emptied-log-by-a-handed-on-descriptor-gets-zeros.py`, which is a race and failed within a second before, and `3422-refused-copy-of-an-emptied-log-succeeds-when-repeated.py`.
