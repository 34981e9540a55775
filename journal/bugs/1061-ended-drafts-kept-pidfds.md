# 1061: writers with an `io_uring` could use up the mount's descriptors

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** After 50 killed writers the mount had 50 pidfds, and kept them for as long as nobody looked those files up again. Any user could go on until the mount had no descriptor left.

**Cause.** The fix of [703](703-killed-io-uring-writer.md) takes a pidfd for each process that opens or writes through a ring. Only a save closed it. A draft that is given up stays until the kernel forgets its inode.

**Fix.** The end of a draft closes its pidfds. Since [1090](1090-closed-direct-descriptor-was-given-up.md) they go with the open files.

**Test.** `1061-io-uring-writers-use-up-the-mounts-descriptors.py`.

**Cost.** None.
