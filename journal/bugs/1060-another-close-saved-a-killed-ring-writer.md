# 1060: the end of another open saved the half file of a killed `io_uring` writer

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** On Linux 6.18, in an attempt to break the fix of [703](703-killed-io-uring-writer.md). A process opened a file with `O_TRUNC`, wrote through a second, direct descriptor, and was killed.
Half a file replaced the old one. That came with the fix, since the flush of the plain descriptor had shown the death. The same happened to a writer with only a direct descriptor,
if a reader had kept the draft since an earlier version was closed.

**Cause.** Any close event of any process, since the mark, counted as the close of the direct descriptor. Among them were the dying process's own, and those of versions that were long saved.

**Fix.** Events that a process causes after the flush of its death are not counted. The kernel flushes before it drops a file, and what the process closed while it lived is in the queue by then.
And the record of closers starts again with the first unsaved change through a ring.

**Test.** `killed-io-uring-writer-is-saved-for-another-close.py`.

**Cost.** None. A mount that is not root's has no close events, and saves such a file: see [1036](1036-io-uring-deaths-that-were-misjudged.md).

**Replaced** by the fix of [1090](1090-closed-direct-descriptor-was-given-up.md).
