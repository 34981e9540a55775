# 860: a storage node's forgery reached readers of whole files

**Showed.** In the simulator, a storage node replaced a block by other bytes with the same CRC, and a reader was given them.

**Cause.** Readers checked only CRCs, which stop accidents and nothing else.

**Fix.** The reader of a whole span codes it again, and compares its digest with the layout's. That covers every read of a whole file from its start, and all that is read ahead. If the digest is wrong the
reader asks a courier, which outvotes the block.

**Test.** `a_forgery_with_the_right_crc_does_not_reach_a_reader_of_the_whole_span` and `a_forged_block_with_the_right_crc_is_not_read`.

**Cost.** A reader of whole spans now computes what [a writer does](../one-text-for-a-span.md): in a debug build, `cat` of 256 MiB at 4+2 took 0.45 s of user time, up from 0.12 s. A release build was not measured.

This left reads of part of a span open. The fix of [895](895-forged-block-is-read.md) covers both, and has taken the place of this one.
