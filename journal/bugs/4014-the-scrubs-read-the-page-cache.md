# 4014: the scrubs read the page cache

**Found by** the review of ec2acdd3: in 20 s the two scrubs read 242 and 104 MB, and none of that from the disk.

**Showed.** With a byte spoilt on the device beneath a cached block, twelve scrubs found nothing.

**Cause.** Both read as any reader does. [1823](1823-nothing-scrubbed-a-metadata-store.md) accepted that, since no answer is wrong. But what is read most stays cached for good, and all its copies could rot until a reboot.

**Fix.** Each drops the file's pages first. The scrub of blocks also turns read-ahead off, or each short block of a segment would read its neighbours again.

**Options that lost,** by reasoning.

- *`O_DIRECT`* would leave the cache alone. But lsm-tree opens its tables itself, and blocks would need a second way of reading, with aligned buffers.
- *Dropping only the block's range.* Linux keeps a large folio that the range covers only in part.

**Cost.** Once in each scrub period, readers of a hot file wait for the disk. Not measured.

**Tests.** `4014-scrub-misses-rot-beneath-the-page-cache.py` spoils a loop device. `a_scrub_reads_a_cached_table_from_the_device` counts the bytes that the device gives. Both were seen to fail without the fix.
