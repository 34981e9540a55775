# 2592: a quota full of history refused writes during an upgrade

**Found by.** A rehearsal of the upgrade.

**Showed.** `put --replace` exited with 69 while the primary's metadata nodes ran two releases.

**Cause.** A node of 0.2.0 knows none of the calls of a plan, and its ledger purges only when it is asked without a reservation.

**Fix.** While any of the primary's metadata nodes runs 0.2.0, room is made as in that release (`quotas/mixed.rs`).

**Options that lost.** Refusing such writes for that time was the first version, in 37dacf41. It breaks the promise that no call fails during an upgrade.

**Cost.** Until those nodes are all upgraded, a write can still purge more than it needs, and before it is decided.

**Test.** `scripts/rehearse-upgrade`, with the binary of 0.2.0.
