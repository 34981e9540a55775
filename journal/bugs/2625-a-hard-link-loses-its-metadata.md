# 2625: a hard link of an object loses its metadata

**Found by** a tester of the fixes.

**How it showed.** After `ln a b; rm a`, S3 served gzip bytes with no `Content-Encoding`.

**Cause.** [Our fix](2003-metadata-outlives-its-object.md) tied metadata to the version's id, and each name of a file has an id of its own.

**Fix.** The gateway chooses the object's time of modification, and notes it with the length. Metadata also counts for a file that has both. The ETag still goes by the id.

**Options that lost.** Having `link` rewrite the attribute would change a log entry, and give two names different attributes.

**Cost.** The time is that of the body's end by the gateway's reckoning, and not of the save. A link still loses the metadata of an object from 0.2.0, of one that was put onto another user's file, or after a `touch`.

**Test.** `2625-s3-object-moved-by-link-loses-its-metadata.py`.
