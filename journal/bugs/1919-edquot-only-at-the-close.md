# `EDQUOT` came only at the close

**Found by** the review of f470ff93.

**How it showed.** A job wrote two files of 600 kB in a quota of 1 MB. Every write succeeded, it exited with 0, and one file was missing.

**Cause.** A write asked for room for its own file only.

**Fix.** The mount sums what its drafts have yet to save, for the region and for each quota (`draft/demands.rs`), and a write asks for that much. A draft's part ends when its save begins, so nothing is counted twice.

**The option that lost.** Reserving room in the cluster at each write would also cover other mounts. It needs a new kind of lease, and a round trip for writers in other regions. Not built.

**Cost, and what is left.** Where quotas are in use, one more local request for each directory every ten seconds. Files on several mounts, and mappings, still hear only at their save.

**Test.** `1919-edquot-comes-only-at-the-close.py`.
