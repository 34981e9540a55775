# 3123: an object of 0.2.0 keeps its metadata after an update before `finalize`

**Found by.** The author of the fix of [2765](2765-old-links-lose-their-metadata.md), which leaves it.

**Showed.** An object of over 1 KiB was put by 0.2.0. Before `finalize` it is updated in place, or another file is copied onto it. S3 then serves the new bytes, with a new ETag, under the old `Content-Type` and metadata, as 0.2.0 did.

**Given up.** Its entry is then a joined file with an inherited inode and digests of another version. So is that of a hard link whose other name has gone, which must keep the metadata. Both rules have been built: the fix of 2625 dropped the metadata of both, which was 2765, and the fix of that keeps it for both. Only the bytes tell them apart, and not even those for a multipart upload, whose ETag depends on part sizes that nobody has kept. Before `finalize` a write must have the same effect as in 0.2.0, so it can leave no mark.

**How to avoid it.** Put the object again.

**Test.** `nor_does_a_version_that_was_copied_onto_it_before_finalize` is expected to fail.
