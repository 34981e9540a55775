# 841: a mapping shows another reader's old pages under a `flock`

**Open.** It is what the fix of 710 leaves.

**Showed.** As in 710, but the holder maps the descriptor. It saw the old bytes. By reading, its plain reads do too if the mount may not trace it.

**Cause.** Two open files of one kernel inode have one page cache for good. The other reader is owed the old version, and its mapping or cached read can get that only through this cache. The kernel then maps those pages for
the holder with no request to the mount, whatever the descriptor's flags. `FUSE_AUTO_INVAL_DATA` does not apply to mappings either.

**What is left.** So once both have the inode open, the only remedy is to refuse the `flock`. That breaks `flock FILE command`, whose waiters are each other's readers. The other way is never to share an inode between processes,
and then each reader of a file fetches and caches it for itself. Neither was built.

**Test.** The script, which is expected to fail.
