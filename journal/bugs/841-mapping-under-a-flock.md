# 841: a mapping shows another reader's old pages under a `flock`

**Open,** though narrower. It is what the fix of 710 leaves.

**Showed.** As in 710, but the holder maps the descriptor. It saw the old bytes.

**Cause.** Two open files of one kernel inode have one page cache for good. The other reader is owed the old version, and its mapping can get that only through this cache. The kernel then maps those pages for
the holder with no request to the mount, whatever the descriptor's flags. `FUSE_AUTO_INVAL_DATA` does not apply to mappings either.

**Fixed in part.** The grant now has the other readers' descriptors bypass the cache too, so their reads bring no page back. That mends the case that first showed, whose script now stands under 710. Those readers lose
their read-ahead, and see `O_DIRECT` in `F_GETFL`.

**What is left.** Another reader that maps the old version. By reading, also one that the mount may not trace, that only inherited its descriptor from a process that has closed it, or whose read was under way at the grant.

**Failed attempt.** Each open of a file that was open already got an inode of its own, by the detour of [842](842-idle-sqlite-reader.md). The mount cannot know at the open which files will be locked, so this has to cover them all.
The script passed. But the kernel has one inode for a name, and takes the name from the earlier one: `/proc/PID/fd` called a file deleted as soon as anyone opened it again, and `realpath` of a running script's
descriptor failed. The second reader of an 8 MiB file found none of its 2,048 pages cached. That harms every file with two readers, and was undone.

To refuse the `flock` instead would break `flock FILE command`, whose waiters are each other's readers.

**Test.** `two-mappings-share-old-pages-under-a-flock.py`, which is expected to fail.
