# 3402: a copy onto an object mislaid the metadata that its source's digests did not name

**Found by** the author of the fix of [3035](3035-a-copy-onto-an-object-gave-it-the-wrong-metadata.md), which left it.

**Showed.** After `cp -a` or `shutil.copy2` onto an object, a header that had been set on the source by hand was missing. If 0.2.0 had put the source, the target kept its old `Content-Encoding`.

**Cause.** The shard drops the attributes that a file's new digests do not name. Digests named only what had been put with them, and those of 0.2.0 named nothing.

**Fix.** When a program reads the digests on a mount, they name the attributes that the file has at that moment. If an object is too full for all the names, they name the first. The others sort after the digests, so a copy sets them afterwards.

**Cost.** None. As for 3035, the part of `copy2` needs `finalize`, since replicas of 0.2.0 must apply a change of attributes alike.

**Test.** `3402-copy-onto-an-object-mislays-metadata-that-its-digests-do-not-name.py`, and `digests_that_are_read_for_a_copy_still_fit_beside_the_other_attributes`.
