# 3460: removed files were purged while the coordinator waited for an operator

**Found by** a reader of the second fix of [119](119-outage-without-a-leader.md), as a suspicion, and reproduced by a developer of the core.

**Showed.** Six directories were removed. The voters then came back from images that lacked only the rename of another directory. The groups that had logged that rename waited for `admin vouch`, so no directory could be restored.
The other shards went on. Once the wait had outlasted the retention, their files were gone, though the cluster had served for only a few seconds since the removal.

**Cause.** A leader counts its shard's uptime only while the rest of the primary serves. It asked the registry, and one shard of each other replica set. But a wait for an operator is decided for each group, so one group does not speak for its set.

**Fix.** It asks for every group, with the call that `sync` already uses. The narrower question is gone.

**Cost.** While any one group of the primary is down, no removed file of any shard ages. Each node of the primary has all groups confirmed every 2 s, which takes one message to each peer of a set.

**Test.** `nor_does_the_time_for_which_the_coordinator_waits_for_an_operator`. The loss was first shown on real processes, in one run. In nine later runs, with the fix and without, the registry waited too, so that script could not tell. It is not kept, and the fix has been seen to work only in the simulator.
Shards with a short retention log their uptime every two seconds, which has the same effect. So the test begins with a day's retention, and shortens it during the wait.
