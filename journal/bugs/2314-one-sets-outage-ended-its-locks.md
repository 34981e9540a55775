# 2314: one set's outage ended its locks

**Found by** the review of f470ff93.

**Showed.** One of two replica sets was down for 40 s. When it returned, its locks were granted to another.

**Cause.** Leases age by cluster time, which the other set keeps going.

**Fix.** While a lease runs, its shard notes the time of each entry, and its leader logs a tick if there has been none for 6 s. So a gap of over 10 s was an outage. The first entry after it adds the gap to the leases that were running, in the same step.

**Tried.** At first only ticks and the newest renewal counted. The release of the newest lock then uncovered an old renewal, which looked like an outage, and a shared lock that had expired came back. An older test of the simulator caught that.

**Options that lost.** Renewing all leases at each election would bring the locks of the dead back for 30 s each time.

**Cost.** It needs format level 1. With several sets, each shard logs one tick at first, and five for a holder that falls silent.

**Left.** Stored replies, and files that are being written, still age by cluster time: [3145](3145-one-sets-outage-ages-its-stored-replies.md).

**Tests.** `2314-outage-of-one-set-ages-its-locks.py`.
