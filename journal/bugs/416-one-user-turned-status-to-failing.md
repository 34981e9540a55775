# 416: one user could turn `status` to FAILING

**Showed.** A user saved a span under an id with the wrong CRC, or stored only one of its blocks. The scrub reported it as lost until the file was purged.

**Cause.** Repair went by the CRC, which is only the writer's word. And nothing records whether the disks were ever given all of a file's blocks.

**Fix.** Of the first case only. Copy, repair and scrub go by the digest, which disks check, and keep such a span as it was written.

**Test.** `attacks::false_crc`. The bad spans of `last_copies.rs` had only a wrong CRC, which is now no loss. They have a wrong digest too, and the tests expect the same of them.

**Still open.** Blocks that were never written look just like blocks that vanished, and those must be reported. Telling them apart takes signed receipts from the disks, shown at the
save. That was not built. `a_file_whose_writer_left_blocks_out_is_no_loss_of_the_clusters` shows it.

**Cost.** See [605](605-copies-spread-a-forgery.md).
