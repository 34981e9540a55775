# 1173: Python: `blockcache` gave wrong bytes

**Showed.** In the review of [1172](1172-python-failed-download-leaves-a-wrong-copy.md). None of these needs threads, and `check_files` did not help:

1. A file that was replaced while it was open, or between two opens or processes that shared a cache, read as a mix of both versions.
2. A read that was repeated after an outage gave zeros. So did one of a block that another thread was fetching.
3. If a file's length was a multiple of the block's, one block that nobody had read could come back as zeros.

With four threads and a writer, 717 of 1,774 reads were wrong.

**Cause.** (1) fsspec fetches blocks by path, into one sparse file for each path, and merges the lists of blocks of different versions.
(2) It notes a block before it fetches it. (3) It counts a block beyond the end, and so takes the copy for whole.

**Fix.** Above our file system, `_blocks.py` keeps the copy. The local file names its version, and has its own list of blocks, each noted once it has been written.
Blocks come from the open file. A reader of another version puts a new local file in the old one's place. fsspec's metadata is not used.

**Test.** The five tests of `test_caches.py` from `test_an_open_file_of_blockcache_keeps_its_version` on.

**Cost.** Each open asks the cluster, even if the copy is whole, and so fails in an outage. Copies from before this fix are not used, nor are those in a read-only `cache_storage`.
A whole copy is no longer opened as a local file, so what needs a descriptor, such as `numpy.fromfile`, fails as it did for a partial one.
`clear_expired_cache` knows nothing of these copies' ages: it removes them all, or none if the directory has other, unexpired records.
