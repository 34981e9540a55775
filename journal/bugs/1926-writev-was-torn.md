# A `writev` of many buffers was torn in a log

**Found by** the review of f470ff93.

**How it showed.** Records of 1,000 buffers of one byte were cut by another mount's lines.

**Cause.** The kernel sends 256 buffers at a time. A piece under 16 KiB was taken for a whole write, so a periodic save could follow it.

**Fix.** The mount looks at the caller's system call for each append of 256 bytes or more. Looking only when a save is due would find the writer running, with no registers to read.

**Cost, and what is left.** A read of `/proc` for each such append. A caller that cannot be traced can still be torn.

**Test.** `1926-writev-of-many-buffers-is-torn-in-a-log.py`.
