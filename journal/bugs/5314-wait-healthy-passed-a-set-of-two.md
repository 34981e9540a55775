# 5314: `wait-healthy` returned though no node could be spared

**Found by** the review of b8b6e82a.

**Showed.** With two voters it returned at once, and the stop of either ended all service.

**Cause.** It asked whether a set could spare a node only if `--without` named one.

**Fix.** A set of two voters is a trouble, unless `--despite a-set-of-two` accepts it. A set of one still passes, which is 6180: every script that waits for such a cluster would fail, and no wait could make its restart safe.

**Test.** `tests/regressions/commands/5314-*.py`.
