# A failed write to the spool was saved as zeros

**Found by** the review of f470ff93.

**How it showed.** The spool's disk failed writes for a while, and the kernel dropped those pages. Every `write`, the `fsync` and the close returned 0, and all 2,048 saved pages were zeros.

**Cause.** The first checksum was taken after the bytes had been read back from the spool.

**Fix.** The spool keeps a CRC32C of each piece of up to 256 KiB, taken from the writer's bytes, and each read checks it (`draft/sums.rs`). A write into a piece first checks and splits it.
A damaged spare copy is passed over for the cluster's. Other damage gives `EIO`. Notes carry the checksums of their bytes, and one of their own, in an added field, so the notes of 0.2.0 still open.

**Options that lost.** An `fsync` of the spool before each save would wait for the disk, and miss rot. A checksum for each fixed block needs a read before every unaligned append. Neither was built.

**Cost.** A CRC of each spooled byte as it is written and as it is read, a read of up to 256 KiB at the first write into a piece, and memory for each piece. Not timed.

**Tests.** `1903-failed-write-to-the-spool-is-saved-as-zeros.py`, and two in `sums.rs`.
