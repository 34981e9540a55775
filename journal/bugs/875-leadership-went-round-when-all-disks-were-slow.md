# 875: leadership went round when all disks were slow

**Showed.** In the consensus crate's simulated cluster, after the fixes for [873](873-a-leader-with-a-slow-disk.md) and [874](874-a-leader-whose-store-hung-on-a-read.md).
With every batch taking 4 s on all three voters, three groups held 66 elections in 90 s, and the median write had waited 42 s. Before those fixes there were none, and it waited 1.9 s.
With every disk taking 0.2 to 0.8 s they held 14, and the slowest write took 8 s where it had taken 1.3 s.

**Cause.** A slow leader handed over to any voter that was willing at that instant. One that is just as slow is willing for the first 3 s of each batch, and after each faster write.

**Fix.** Slow writes and slow batches make a node hand over only if every other voter that it hears has been willing for 4 s. A node is also unwilling while a write of its log has run for half a second.
A write that takes a second, and a store that takes no writes, still make it hand over at once.

**Why it is safe.** It changes only when a hand-over begins, and who stands first.

**Tests.** `the_leader_stays_if_every_log_is_slow_now_and_then` and `leadership_does_not_go_round_if_every_batch_takes_seconds`. It was not tried on real processes.

**Cost.** A leader that is slow, or hangs on a read, keeps its shards while another voter is unwilling too, as it did before 873 and 874. Since [1015](1015-a-hung-leader-beside-an-unwilling-voter.md), a hang of 10 s ends that.
