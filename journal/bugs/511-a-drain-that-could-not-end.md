# 511: a drain that could not end was accepted, and filled the cluster

**Showed.** `511-drain-that-cannot-end-fills-the-cluster.py`: on six machines of two disks, 60% full, the drain never returned, and no file could be written.

**Cause.** The check added up the room of the whole region. But a block can go only to a machine that has no other block of its volume, which there was its own.

**Fix.** The check also tries out a machine for each place that must move (`registry/drains.rs`). It takes a disk's coded bytes to be spread evenly over its coded volumes, and likewise its copies.
It first waits for new heartbeats: without that the script failed once in three runs, having filled the disks just before.

**Test.** The script, and `a_drain_counts_only_the_room_of_machines_that_may_take_its_blocks`.

**Cost.** A drain begins up to a second later. A heartbeat says how many of a disk's bytes are copies. The check is an estimate, made once: writers can still use up the room during a drain, which then waits until there is more, or is cancelled.
In one run of that, writes were refused at 90%, `status` said that the region was full, the disk stayed `draining`, and `check --contents` found nothing.
