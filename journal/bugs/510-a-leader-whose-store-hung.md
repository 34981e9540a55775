# 510: a leader whose store hung kept its shards

**Showed.** With its store's syncs hanging, a leader stopped applying, but went on leading. Writes hung.

**Cause.** Only a stalled log made a node hand over.

**Fix.** So does a flush that has taken a second and holds up applying, or that has taken 10 s.

**Why it is safe.** This changes only when a leader asks a follower that has its whole log to stand, and whether the node offers to lead. Either could happen at any moment before.

**Test.** `510-leader-whose-store-hangs-keeps-its-shards.py`, and `a_node_whose_log_or_store_hangs_leads_nothing_and_says_so_until_its_disk_is_back`.

**Cost.** None that we saw.
