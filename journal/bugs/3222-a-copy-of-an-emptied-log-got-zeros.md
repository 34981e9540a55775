# 3222: a copy of an own log that was emptied got zeros

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md). It is older than that.

**How it showed.** A `sendfile` beside a relative's `ftruncate` gave zeros up to the old length.

**Cause.** The kernel fills up a short read with zeros, and lowers its length only if it has heard nothing of the inode since it asked. Dropping pages counts as such a word.

**Fix and cost.** When a draft shrinks, the mount first has the kernel ask for each view's length, by a `statx` through `/proc`, and only then drops pages.

**What is left, by reading.** That misses a view whose open is under way, and one whose descriptor the mount cannot see. It does nothing for the readers of [3100](3100-reader-beside-an-updater.md).

**Test.** `copy-of-an-own-log-that-is-emptied-gets-zeros.py`. It is a load, not a staged race, since the steps lie in the kernel. It failed within a second before, and held in eight runs of 20 s after.
