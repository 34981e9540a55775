# 6049: a quota does not count a directory after a set is restored

**Found by** a tester of the operator's tools.

**Showed.** A put of 3 MB succeeds below a quota of 100 kB, even after the same `quota set` again. `quota list` shows 0 bytes, `status` says OK, and `check` finds nothing (W1, W3).

**Cause.** The restored directory has its old label (`metadata/src/quotas/labelling.rs`), and nothing spreads its parent's again.

**Fix.** The pass goes through every shard's entries for policies already. It now does so if there are quotas too, and sends each listed directory its parent's label, dated after any mending of its place. That takes format level 3.

**Cost.** One more log entry for each page of entries and shard, in a pass only. Until the pass has ended the old labels stand, and `check` does not compare them.

**Test.** `6049-quota-does-not-count-a-directory-after-a-set-is-restored.py`.
