# 3035: a copy onto an object gave it the wrong metadata

**Found by.** A tester of the clients and connectors.

**Showed.** After `shutil.copy2` of a plain object onto a compressed one, on a mount, a get said `Content-Encoding: gzip`. After `cp -a` it gave no metadata at all.

**Cause.** Metadata is in extended attributes, and counts while the attribute with the digests fits the bytes. `copy2` set the source's digests, which made the target's old attributes count again. `cp -a` set them before its close, so they reached the old version, and the save then emptied them as outdated.

**Fix.** The digests carry a short hash of the name of each attribute that came with them. When they replace other digests, the shard drops the gateway's attributes that they do not name. A mount keeps digests that are set on a file with unsaved bytes for that file's save.

**Options that lost.** Dropping the attributes at each rewrite would not help `cp -a`, and would take `user.mime_type` from programs that expect it to last. Hiding unnamed attributes in the gateway would hide those that were set by hand. Neither was built.

**Cost.** Three bytes for each attribute, and `copy2`'s part needs `finalize`. It left [3402](3402-a-copy-mislaid-metadata-that-its-digests-did-not-name.md) and [3331](3331-cp-a-relabelled-the-version-that-it-replaced.md), which are mended.

**Test.** `3035-copy-onto-an-object-gives-it-the-wrong-metadata.py`.
