# 6049: a quota does not count a directory after a set is restored

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** A put of 3 MB succeeds below a quota of 100 kB, even after the same `quota set` again. `quota list` shows 0 bytes, `status` says OK, and `check` finds nothing (W1, W3).

**Cause, by reading.** The restored directory has its old label (`metadata/src/quotas/labelling.rs`), and nothing spreads its parent's again.

**Fix left to try.** Have the pass give each directory the labels of the directory that lists it, and `check` compare them.

**Test.** `6049-quota-does-not-count-a-directory-after-a-set-is-restored.py` is expected to fail.
