# 3481: an object of 0.2.0 kept its metadata after a copy onto it or an update

**Found by.** The author of the fix of [2765](2765-old-links-lose-their-metadata.md). It was a part of [3123](3123-an-old-object-keeps-its-metadata-after-an-update.md).

**Showed.** Before `finalize`, an object that 0.2.0 had put was updated in place, or another file was copied onto it. S3 served the new bytes under the old `Content-Type` and metadata.

**Cause.** The entry of such a version is like that of a hard link of the object, which must keep the metadata. Only the bytes differ.

**Fix.** In just that doubt the gateway reads the bytes, and compares their MD5 with the ETag that 0.2.0 stored. It does so for up to 16 MiB, which is twice the size from which the AWS tools upload in parts.

**Option that lost.** The entry says whether its bytes came by an overwrite. But a link that is made after `finalize` says so too, and so does any restored file, so those would have lost their metadata.

**Cost.** Each `HEAD` or `GET` of such a file, or of a link or `cp -a` of such an object, reads it once more. It gives 503 if the bytes are out of reach. Putting the object again ends that.

**Test.** `nor_does_a_version_that_was_copied_onto_it_before_finalize`, which was the expected failure of 3123.
