# 416: one user could turn `status` to FAILING

**Showed.** A user saved a span under an id with the wrong CRC, or stored only one of its blocks. The scrub reported it as lost until the file was purged.

**Cause.** Repair went by the CRC, which is only the writer's word. And nothing records whether the disks were ever given all of a file's blocks.

**Fix.** Copy, repair and scrub go by the digest, which disks check, and keep a span with a wrong CRC as it was written. And the first metadata node that hears a user's save asks the
disks for each block (`metadata/layouts.rs`). The save is refused unless every span can be read and no disk says that it lacks its block. An honest writer who is refused looks again, and stores the span anew.

Signed receipts that are checked only when a span is missed would cost less at a save. But they need a key and a stored field, and any fault in them would hide a real loss.

**Test.** `attacks::false_crc`, and `hostile_writers.rs`: `a_file_whose_writer_left_blocks_out_is_no_loss_of_the_clusters` and the three after it. The bad spans of `last_copies.rs` had only a wrong CRC, which is now no loss.
They have a wrong digest too, and the tests expect the same of them. The tests of `hostile_writers.rs` that need a saved layout without blocks now save it as a host.

**Cost.** With a `user` credential, a save of over 1 KiB takes one more round trip within its region, and one more call for each block. It is refused while [no metadata node](940-a-node-without-a-route-to-the-disks.md) of its replica set can reach enough of a span's disks.
A `host` or an `admin` is not checked, and pays nothing. See also [605](605-copies-spread-a-forgery.md).
