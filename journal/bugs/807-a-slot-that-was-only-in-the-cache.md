# 807: a storage node acknowledged a short block whose slot was only in the cache

**Showed.** In a model of the kernel, as in [124](124-a-failed-sync-lost-later-writes.md): a process writes a slot and ends, and the page fails to reach the device. The next process acknowledged the block, and a reboot lost it.
No real kernel was made to fail a sync.

**Cause.** A start synced each segment, which passes over such a page, and then read its table from the cache.

**Fix.** A start drops the segment from the cache before it reads the table. By reading, nothing else on a disk has the fault: no segment is added to after a failure or a start, and a long block gets its name only after its own sync.
A directory whose sync has failed is trusted to fail again.

**Test.** `a_restart_does_not_acknowledge_a_block_whose_slot_is_only_in_the_cache`.

**Cost.** A node that is restarted reads its tables, and later its short blocks, from the device, as after a reboot.
