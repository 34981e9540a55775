# 3220: a copy of a shared log got a stray byte

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), whose regression it is.

**How it showed.** Two machines appended to a log. Two or three of a hundred copies that a writer's relative made by `sendfile` had a newline in the middle of a line.

**Cause.** The mount raises an inode's length by storing its last byte in the kernel's cache. It did that with the last byte of an unsaved line. A read then saved the log, the other machine's lines came first, and the store landed in the page that this read had just filled.

**Fix.** No byte that a save can move is stored. After a write to a log the mount has the kernel ask for each view's length, by a `statx` of the reader's descriptor in `/proc`.

**Options that lost.** An empty store would carry no byte, but this kernel ignores it. To hold saves back until the store is done would deadlock, since the read that saves has the page locked.

**Cost.** While a relative reads a log, each write waits for a scan of that reader's descriptors and a `statx`. I did not measure that. If the mount cannot see the opener's descriptor, a `sendfile` with no `fstat` before it gets the lines only once they are saved.

**Test.** `3220-copy-of-a-shared-log-gets-a-stray-byte.py`. It is a load, not a staged race, since the steps lie in the kernel. It failed within 5 s before.
