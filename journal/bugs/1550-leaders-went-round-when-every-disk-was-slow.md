# 1550: leadership went round when every voter's disks were slow

A leader hands over once a write of its log has taken a second, to any voter that is willing at that moment. Since a write syncs the log and then the mark, and may wait for the mark before it, that second
was spread over up to three syncs. With syncs of 50 to 800 ms on every voter, a group changed leader nine times in three minutes. It cost time only.

`the_leader_stays_if_every_log_is_slow_now_and_then` had passed on its one seed, and failed when voters began to send more envelopes. The second now counts for each sync by itself (`node/log_writes.rs`).
A node whose syncs are each quicker, but slow together, still hands over once the others have been quick for a while. The test is unchanged.
