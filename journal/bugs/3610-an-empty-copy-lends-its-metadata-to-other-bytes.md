# 3610: other bytes get an object's metadata after `cp --attributes-only`

**Found by** a tester of the fix of [3346](3346-tar-lost-an-objects-metadata.md), which caused it. Release 0.2.0 did the same.

**Showed.** On a mount, `cp --attributes-only -a` made an empty copy of a compressed object. Plain bytes of exactly the object's length were then written into the copy. S3 served them with `Content-Encoding: gzip` and the object's metadata.

**Cause.** The first write to an empty file leaves its digests, since `tar --xattrs -x` sets them before it writes. After that only the length tells whether the digests describe the bytes.

**Open.** No fix has been built. Both programs make an empty file with the digests, and the next save brings bytes of the right length. So only the bytes can tell the two apart, and the shard does not see those of a large file. These options are left:

- To undo the fix of 3346. That bug is worse: every object that `tar` unpacked lost its metadata, while this one needs other bytes of the very same length.
- To keep the digests only if the empty file's time has not been set. That would mend `cp -a`, but not `cp --attributes-only --preserve=xattr`, and metadata would [go by the time](2745-metadata-goes-by-the-time.md) again.
- To have the gateway hash such a file. That is exact, but has the limits that [3123](3123-an-old-object-keeps-its-metadata-after-an-update.md) describes.

**How to avoid it.** Write the bytes into a new file, and copy the mode and owner with `chmod --reference` and `chown --reference`.

**Test.** `3610-bytes-written-after-cp-attributes-only-get-the-originals-metadata.py` is expected to fail.
