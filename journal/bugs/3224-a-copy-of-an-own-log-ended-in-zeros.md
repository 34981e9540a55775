# 3224: a copy of an own log ended in zeros after a rewrite

**Found by** a tester of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), which had left it.

**How it showed.** An unsaved line landed on another machine's rewrite. A relative's copy had the old version, and then as many zeros as the line was long.

**Cause.** The view's length had been raised over that line. A short read did not lower it, for the reason of [3222](3222-a-copy-of-an-emptied-log-got-zeros.md).

**Fix.** A view that has been left behind is refused its last page until it has asked once with no notification under way. The kernel mostly repeats such a read by itself, and that one lowers the length.

**Cost.** A `sendfile` at that moment can give `ESTALE`.

**Test.** `3224-copy-of-an-own-log-ends-in-zeros-after-a-rewrite.py`. It is a load, not a staged race, since the steps lie in the kernel. The tester's demanded 100 copies in 40 s in order to tell, and missed that in four of eight runs at a load of 170. It now goes on for up to 90 s until it has 100, and can tell with ten. A call that fails no longer ends the loop that made it.
