# 1006: `status` said OK over a disk that had missed an audit

**Showed.** In the simulator, disks lost some copies, and one of them was out of reach while the audit fetched those again. After it returned, `status` said OK though it lacked its blocks, until the next scrub.

**Cause.** The audit listed a span as incomplete ([915](915-a-lost-span-came-back-to-one-disk.md)) only if the registry missed one of its nodes, and never after a mere restart.

**Fix.** Every audit lists a span unless each disk has confirmed its block. It lists the oldest of each volume, and once that is whole, the volume is audited again from that file on.

**A first attempt** also listed a lost span that had enough blocks but could not be repaired. It came off the list at once, and its volume was audited without end (seed 2000916323).

**Test.** `disks_that_miss_the_audit_after_a_restart_are_given_what_it_fetched` and the test after it, and `a_full_list_of_incomplete_spans_keeps_the_oldest_of_each_volume`.

**Cost.** If a node stays down after its region's power cut, its volumes are audited a second time when it has returned or been replaced. `sync --contents` waits for that too.
A volume with a disk that is too full for its block stays degraded until that has room.
