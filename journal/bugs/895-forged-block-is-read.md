# 895: a reader takes a forged block that has the right CRC (open)

**Showed.** In the simulator, a block was replaced by other bytes with the same CRC32C, and a reader got them.

**Cause.** Readers check only CRCs. Copy, repair and the scrub check the span's digest ([605](605-copies-spread-a-forgery.md)).

**Not fixed, and not tried.** The digest covers a whole span with its parity. So any read, however short, would have to fetch up to 40 MiB and code it again, unless disks kept a tree of hashes that the digest covers.

**Test.** `a_forged_block_with_the_right_crc_is_not_read`.
