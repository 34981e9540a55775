# 605: copy and repair spread a storage node's forgery

**Showed.** In the simulator, one block was replaced by other bytes with the same CRC. The other region copied them.

**Cause.** A keeper checked a span that it had gathered only against its CRC.

**Fix.** It checks the digest. If that is wrong it reads the other blocks too, and leaves out each pair in turn, as the scrub's audit does.

**Test.** `a_forged_block_with_the_right_crc_is_not_copied`.

**Cost.** Every span that is copied or rebuilt is hashed once more. That was not measured. For readers, see [860](860-a-forgery-reached-readers.md).

**A hole, since mended.** A drain copied a single block from the old disk to the new one, checked only by its CRC, and a stray was erased when its replacement merely had the right CRC.
Both now check the block's [proof](895-forged-block-is-read.md). See `nor_is_it_moved_to_another_disk_by_a_drain`.
