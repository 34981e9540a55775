# 847: readers that waited for one writer got `ESTALE`

**Showed.** Three processes on one mount opened a file to read, and waited for a `flock` while another rewrote it. After the grant their reads gave `ESTALE`. A mapping would give `SIGBUS`.

**Cause.** They shared the old version's kernel inode, and each was taken for a reader that must keep that version.

**Fix.** A descriptor through which a call is waiting for a lock moves with the one that is granted. The grant also gives a reader that has only just opened the file up to 250 ms to ask for its lock, or to close.

**Test.** `readers_that_wait_for_one_writer_all_get_its_version`.

**Cost.** That wait, for a grant that would otherwise leave its descriptor behind. A wait that ends without a grant may have moved its descriptor.
