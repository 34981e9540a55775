# 2765: links and copies of old objects lose their metadata

**Found by** a tester of the upgrade.

**How it showed.** After the upgrade, a hard link or `cp -a` of an object that 0.2.0 had put was served with no `Content-Type`, `Content-Encoding` or metadata.

**Cause.** [Our fix](2625-a-hard-link-loses-its-metadata.md) knew a link by a stamp, which 0.2.0 did not store.

**Fix.** Digests with no stamp count unless the file shows a later write: it is their version with appends, it is small and has another MD5, or it has blocks of its own and is not the first version of its inode. After `finalize` [every write shows](2745-metadata-goes-by-the-time.md).

**Options that lost.** Trusting all digests with no stamp would bring [2003](2003-metadata-outlives-its-object.md) back for every old object that was rewritten. Hashing a large file for each `HEAD` would be exact, and too slow.

**Cost.** An old object of over 1 KiB that was updated in place, or copied onto, before `finalize` keeps its metadata, as in 0.2.0. A copy of one that stores its bytes anew may pass for a rewrite. Both are [3123](3123-an-old-object-keeps-its-metadata-after-an-update.md).

**Test.** `links_and_copies_of_an_old_object_have_its_metadata_and_later_versions_do_not`.
