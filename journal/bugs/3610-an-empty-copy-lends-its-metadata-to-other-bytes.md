# 3610: other bytes got an object's metadata after `cp --attributes-only`

**Found by** a tester of the fix of [3346](3346-tar-lost-an-objects-metadata.md), which caused it. Release 0.2.0 did the same.

**Showed.** On a mount, `cp --attributes-only -a` made an empty copy of a compressed object. Plain bytes of exactly the object's length were then written into the copy. S3 served them with `Content-Encoding: gzip` and the object's metadata.

**Cause.** The first write to an empty file leaves its digests, since `tar --xattrs -x` sets them before it writes. After that only the length told whether the digests describe the bytes.

**Fix.** An object's digests hold the CRC32C of its bytes. Where they name another version than the file's, the gateway compares that with the file's own, and serves no metadata if they differ.
Every span and extent has a CRC already, so `Client::crc32c` combines those and reads no block. The check can only take metadata from other bytes, so no order in which a tool sets attributes can lose it. The shards' rule is as it was, and old logs replay alike.

**Options that lost.**

- To compare in the shard, at the first write to an empty file. A joined save brings no CRC, and attributes that are set after the bytes would pass unchecked.
- To undo the fix of 3346. Every object that `tar` unpacked would lose its metadata.
- To keep the digests only if the empty file's time has not been set. Metadata would [go by the time](2745-metadata-goes-by-the-time.md) again.
- To hash the bytes at each `HEAD`, which takes too long for a large object.

**Cost.** A copy or link with metadata takes one more read of metadata for each `HEAD` or `GET` if it is long or joined, and 32 at most. So does each such part at a completion.

**What remains.** Only the length is compared if the object was put before this release ([4503](4503-other-bytes-get-the-metadata-of-a-range-copy.md)), or if either file has too many pieces for those 32 reads.
`rsync -X --inplace` onto an existing copy writes the bytes and does not set attributes that it found equal, so the file loses its metadata as after any write. It did so before.

**Tests.** Both scripts of 3610. The second tries four kinds of object, with the attributes before and after the bytes, and through `cp -a`, `rsync`, `import` and a link.
