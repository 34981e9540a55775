# 3123: a large object of 0.2.0 keeps its metadata after an update before `finalize`

**Found by.** The author of the fix of [2765](2765-old-links-lose-their-metadata.md), which leaves it. Smaller objects have been mended as [3481](3481-a-copy-onto-an-old-object-kept-its-metadata.md).

**Showed.** An object was uploaded to 0.2.0 in parts, or has over 16 MiB. Before `finalize` it is updated in place, or another file is copied onto it. S3 then serves the new bytes, with a new ETag, under the old `Content-Type` and metadata, as 0.2.0 did.

**Given up.** Its entry is then a joined file with an inherited inode and digests of another version. So is that of a hard link whose other name has gone, which must keep the metadata. Three rules have been built. The fix of 2625 dropped the metadata of both, which was 2765. The fix of that kept it for both. The fix of 3481 hashes the bytes, and cannot go further: the ETag of an upload in parts depends on part sizes that nobody has kept, and to hash up to 5 GiB for each `HEAD` would outlast the clients' timeouts. A mark at the write would not do either, since 0.2.0 may have made that write.

**Fix.** The cluster goes by level 2 from its first start, where a shard empties the digests at every write. So no write after the upgrade can leave such an entry.

**What remains.** An object that was changed in that way before the upgrade keeps the metadata with which 0.2.0 served it. Put it again.

**Test.** `nor_does_one_that_is_copied_onto_an_object_of_several_parts`. It failed while its cluster was at the first level.
