# 3222: a copy of an own log that was emptied got zeros

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md). It is older than that.

**How it showed.** A `sendfile` beside a relative's `ftruncate` gave zeros up to the old length.

**Cause.** The kernel fills up a short read with zeros, and lowers its length only if it has heard nothing of the inode since it asked. Dropping pages counts as such a word.

**Fix and cost.** When a draft shrinks, the mount first has the kernel ask for each view's length, by a `statx` through `/proc`, and only then drops pages.

**What that left.** It missed a view whose opener had no descriptor for it. That is mended as [3421](3421-a-handed-on-reader-of-an-emptied-log-got-zeros.md) once the view has been read, and is otherwise [3422](3422-a-first-copy-of-an-emptied-log-gets-zeros.md). It does nothing for the readers of [3100](3100-reader-beside-an-updater.md).

**A lead that we could not reproduce.** A tester once saw `tail -F` miss a line after another mount had emptied its log. We emptied logs 515 times under 18 followers, in three ways, with appenders on both mounts and with and without a relative that held the log open. Every line arrived.
By reading, lines are missed if the log is emptied a second time before `tail` has opened the name again, which takes it several of its polls. On a local disk one poll is enough.

**Test.** `3222-copy-of-an-own-log-that-is-emptied-gets-zeros.py`. It is a load, not a staged race, since the steps lie in the kernel. It failed within a second before, and held in eight runs of 20 s after.
