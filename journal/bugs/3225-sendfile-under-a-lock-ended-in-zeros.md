# 3225: `sendfile` under a lock ended in zeros

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), which probably caused it.

**How it showed.** After a grant had moved a reader to a shorter version, its `sendfile` gave zeros up to the old length, about once in 200 s of turns.

**Cause, by reading.** That of [3222](3222-a-copy-of-an-emptied-log-got-zeros.md). The grant left notifications to the periodic look, and one of those could make the kernel discard the shorter length.

**Fix and cost.** The grant makes them all itself, before it has the kernel ask for the length. That takes one more notification for each view.

**Test.** `3225-sendfile-under-a-lock-ends-in-zeros.py`. It failed in one of the tester's two runs, so a pass proves little.
One run after the fix ended with `EBADF` from `flock`. By reading, two readers had opened after another's turn and so shared a saved version, for which the manual gives that error. All now open before the first turn.
