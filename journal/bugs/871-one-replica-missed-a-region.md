# 871: one metadata node without a route abroad made new files from there unreadable

**Showed.** In the [seeds of service](870-service-with-one-node-in-trouble.md), reads of files that another region had just saved ended in "retry later", for as long as the cut lasted.

**Cause.** A keeper learns who is silent from the one replica of the registry that it keeps to. That replica heard no heartbeat from abroad, so the keeper, as a courier, did not try the disks there and said that the span was missing.

**Fix.** When its replica misses most of another region's storage nodes, a keeper asks the other replicas of its own region. A node there is silent only if all that answer miss it.

**Test.** `files_from_abroad_are_read_whichever_replica_of_the_registry_a_courier_keeps_to`.

**Cost.** While a region is away, each keeper asks every local replica of the registry four times a second, where it asked one.

**Left.** Such a replica, if it is a learner, also answers with its old table of volumes until its route is back.
