# 873: a leader whose disk was slow, but never stalled, kept its shards

**Showed.** In the seeds from 9,000,000,000, each job on one node's disks takes 0.9 s, for 22 s. In 8 of 60, a write was not served within 10 s.

**Cause.** A node handed over only if one write of its log took a second. A transaction takes several steps, and queues behind those that conflict with it, so its waits for that disk added up.

**Fix.** A node also hands over, and does not offer to lead, while its last three writes have each taken half a second. One faster write ends that, and so do 10 s without any.

**Why it is safe.** As in [510](510-a-leader-whose-store-hung.md). If other disks are slow too, the leaders stay, since [875](875-leadership-went-round-when-all-disks-were-slow.md).

**Test.** `and_while_one_node_has_a_slow_disk`. 200 fresh seeds of that kind pass. It was not tried on real processes.

**Cost.** Leaders move more readily where disks are overloaded. A disk that is a little faster than the limit still slows the calls to its shards.
