# 895: a reader of part of a span takes a forged block that has the right CRC (open)

**Showed.** In the simulator, a block was replaced by other bytes with the same CRC32C, and a reader got them.

**Cause.** A read of part of a span, such as a mount's first reads of a long file, checks only CRCs. Reads of whole spans check the digest ([860](860-a-forgery-reached-readers.md)), as do copy, repair and the scrub ([605](605-copies-spread-a-forgery.md)).

**Not fixed.** The digest covers a whole span with its parity, so with what is stored now a read of 4 KiB would have to fetch up to 40 MiB and code it again. Comparing disks does not help, since one node may replace every
block in its region. A fix needs a tree of hashes of each block's pages, under the digest and stored with the block. That was not tried.

**Test.** `a_forgery_with_the_right_crc_does_not_reach_a_reader_of_part_of_the_span`.
