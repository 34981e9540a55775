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

**Second failed attempt.** A read of the old version that reached the mount waited while a lock was held through a descriptor that could not follow. The script then hung until it was killed: its holder waits for the
other reader. A holder that touches the same page would hang too, since the kernel keeps a page locked while its read is under way.

**Why no fix is left.** The kernel sends the mount no request for `mmap`, nor for a fault on a page that it has cached, and all mappings of one inode show the same pages. So once the other reader's mapping has a page,
nothing keeps it from the holder. The mount can act at three moments only, and each takes away something that is documented:

1. At the second open, by giving it another inode. Nothing shows yet that the file will be locked, so this is the first attempt.
2. At the grant, by refusing or delaying it. Nothing shows yet that either will map the file: in the script neither has. So this must cover every grant beside a reader of the old version, such as `tail -f`.
   That breaks `flock FILE command`, and "open the file again once you have the lock". To refuse only if a mapping exists already leaves the script failing, and breaks the same two for files that are mapped.
3. At the other reader's fault. To wait is the second attempt. To fail it kills that reader with `SIGBUS`, and to give it new bytes garbles its version.

A mount that may not trace has the same choice for plain reads. `FUSE_AUTO_INVAL_DATA` would show it each `read`, but not where in the file, so every read on that mount would have to wait in an outage as one at the end does.

Readers that are [waiting for the lock](847-waiting-readers-kept-each-other-back.md) now follow together, so they no longer meet this bug.

**Test.** `two-mappings-share-old-pages-under-a-flock.py`, which is expected to fail.
