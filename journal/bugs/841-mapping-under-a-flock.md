# 841: a mapping shows another reader's old pages under a `flock`

It is what the fix of 710 left.

**Showed.** As in 710, but the holder maps the descriptor. It saw the old bytes.

**Cause.** Two open files of one kernel inode have one page cache for good. The other reader is owed the old version, and its mapping can get that only through this cache. The kernel then maps those pages for
the holder with no request to the mount, whatever the descriptor's flags. `FUSE_AUTO_INVAL_DATA` does not apply to mappings either.

**Fix.** A grant either brings every descriptor that it speaks for to the newest version, or is refused: `flock` with `EBADF`, and `fcntl` with `ESTALE`, as it already was for its own descriptor.
So no holder has an old version to read, by any means. That covers the locker's other descriptors too, and callers that the mount may not trace.
The flag that failed a descriptor's reads went, and so did the borrowing of other processes' descriptors to set `O_DIRECT` on them (`procfs/uncached.rs`, from 710).

Three things keep refusals rare. The grant first waits 250 ms for the other readers to close or lock, however long they have been there. Two empty versions count as one, since that is what most lock files are.
And a file that was moved long ago is found by the trail that the mount keeps of it.

**A wrong guess.** This page once ruled a refusal out, because it would break `flock FILE command`. It does not: on `EBADF`, flock(1) opens the file again to write, as it must on NFS.

**Cost.** Beside a lasting reader of an old version on the same mount, such as `tail -f`, these fail where they used to get the lock: `flock -s FILE`, `flock FD`, and a program that locks a read-only descriptor
which it opened before a rewrite and never reads. Each succeeds once it has opened the file again.

**Failed attempts.**

1. `O_DIRECT` on the other readers' descriptors too. Their reads then brought no page back, but their mappings did.
2. An inode of its own for each open of a file that was open already, by the detour of [842](842-idle-sqlite-reader.md). The kernel has one inode for a name, and takes the name from the earlier one: `/proc/PID/fd` called a file deleted
   as soon as anyone opened it again, and the second reader of an 8 MiB file found none of its 2,048 pages cached.
3. Reads of the old version waited while the lock was held. The script hung, since its holder waits for the other reader.

**Tests.** `841-two-mappings-share-old-pages-under-a-flock.py`. `a_holder_never_reads_a_version_that_an_earlier_holder_has_replaced` and the mount's model now require the refusal where they required failing reads.
`1043-exec-of-a-reader-hangs-a-lock.py` waited for the `O_DIRECT` flag; its reader now runs its program while the grant waits.
