# 331: a stalled read of a draft froze its directory

**Showed.** With storage down, `mv` of the file, `ls` of its directory and all moves between directories hung.

**Cause.** The read waited with the draft's lock, and the rename waited for that with the kernel's locks.

**Fix.** A read takes its local bytes and a reference to the saved version under the lock, and waits outside it. The first write into saved bytes waited likewise. It has the kernel's lock
on the inode, so it now gives up after the timeout, as the documents say.

**Test.** The script, and `an_update_whose_bytes_are_out_of_reach_gives_up`.

**Cost.** Such a write fails with `EROFS`, and ends its draft, in an outage that it used to sit out.
