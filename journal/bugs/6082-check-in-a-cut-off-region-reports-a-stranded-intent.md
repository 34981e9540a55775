# 6082: `check` in a cut-off region reports a stranded intent

**Open.** No fix has been tried.

**Found by** a tester of the fixes.

**Shows.** The tree is sound, and the primary has settled the move long since (T3).

**Cause.** Not traced. A learner has the prepare of a transaction and not its settlement, which cannot arrive in the cut.

**Fix left to try.** Outside the primary, exit with 75 and name the cut if the shard's time has stood still meanwhile.

**Test.** `6082-check-in-a-cut-off-region-reports-a-stranded-intent.py` is expected to fail.
