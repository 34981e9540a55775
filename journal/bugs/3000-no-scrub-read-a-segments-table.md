# 3000: no scrub read a segment's table

**Found by** a tester of the core.

**Showed.** One sector of a table rotted on each of three disks in turn, with whole scrubs and a clean `check --contents` in between. After a restart 8 of 12 files were lost.

**Cause.** A running node finds packed blocks by its index in memory, and only a boot reads the tables. So that rot added up unseen.

**Fix.** The scrub reads each block's slot too, and writes it again from the index if it differs. If that fails the block is stored anew. Either counts as damage that was found.

**Options that lost.** Reading the slot with every block would let `check --contents` see the rot too. But it would cost each read a seek, for a block whose bytes are sound. It was not built.

**Cost.** The scrub reads 64 more bytes for each packed block.

**Test.** `3000-scrub-never-mends-rot-in-a-segments-table.py`.
