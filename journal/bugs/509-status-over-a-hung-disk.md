# 509: `status` said OK while a voter's disk hung

**Showed.** With one voter's file system frozen for a minute, `status` said OK and its `/health` 200.

**Cause.** Neither looked at whether the disk made progress.

**Fix.** A node reports its disk as stalled if a write of the log or a flush has taken 10 s, or if a probe, one byte synced every 2 s, has not succeeded for 15 s. The probe covers an idle node.
`status`, `/health` and `wait-healthy` say so, and the node counts as not caught up, in any region.

**Test.** `509-status-ok-with-a-hung-disk.py`, and `a_node_whose_log_or_store_hangs_leads_nothing_and_says_so_until_its_disk_is_back`.

**Cost.** One small sync every 2 s on each metadata node. The reply to `Status` has a new field.
