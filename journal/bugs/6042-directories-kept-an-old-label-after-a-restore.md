# 6042: directories kept an old label after a replica set was restored

**Found by** a tester of the operator's tools.

**Showed.** New files stayed in one region for good while `policy show` said all, and `sync --contents PATH` timed out. To set the policy again changed nothing.

**Cause.** A label is passed on only when it changes. The restored shard had old labels, and other shards had labels from a policy that it had lost.

**Fix.** The reconciliation pass has each entry of a directory tell that directory its parent and that parent's label. What changes then spreads and is swept as ever.

**What stays.** That spreading goes by the coordinator's tree. If the coordinator was restored too, it misses the directories that were made since the backup.

**Cost.** In a cluster that has had a policy, the pass reads every entry a second time, and begins that part anew after a failover. It takes format level 3.

**Test.** The regression script 6042.
