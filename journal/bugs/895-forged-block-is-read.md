# 895: a reader took a forged block that had the right CRC

**Showed.** In the simulator, a block was replaced by other bytes with the same CRC32C, and a reader got them. After [860](860-a-forgery-reached-readers.md) that was still so for a read of part of a span.

**Cause.** Such a read checked only CRCs, since the digest could be computed only from the whole span. Comparing disks would not help: one node may replace every block in its region.

**Fix.** A block's hash in the cross-checksum is now the root of a tree over its pages (`blocks/hash_tree.rs`). A disk stores the tree and the other blocks' roots behind the block, and sends the part that a read needs.
A reader checks each page up to the digest in the file's layout, whether it comes from a disk, a lender or a courier. A block that fails counts as damaged, and is rebuilt from the others. So a reader no longer codes a whole span again.
A node computes the proof itself from what a writer sends, and the scrub's audit replaces a block whose proof is wrong.

**Test.** `a_forgery_with_the_right_crc_does_not_reach_a_reader_of_part_of_the_span`, and `a_forged_page_is_not_authentic_however_much_of_its_proof_is_forged_too`.
Three tests of `blocks` follow the format: the room of a long block, where a page's checksum is, and the golden sums. The last are now this code's own output. The golden parity has not changed.
The long block of `disk_crashes.rs` is 2,000 bytes shorter, so that it takes the same room as before. The fuzz target compares the sums only of whole blocks, and the bytes of every read.

**Cost.** Disk and wire formats, and span digests. A block's sums take 20 bytes a page where they took 4, which is 0.5% of it, and 84 bytes or more besides. A short read of a 4 MiB block fetches about 2 KiB more.
A reader hashes all that it reads with BLAKE3, which was not measured.

**Limit.** A node that is told of damage checks only CRCs, so a forged block stays on its disk, unread, until the scrub.
