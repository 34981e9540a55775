# 5516: digests that do not parse give metadata to any bytes

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** The attribute is written back as the same JSON with spaces. A file of other bytes and another length then has the object's metadata (G7).

**Cause, by reading.** The shard adds a second `tags` to such JSON, which then does not parse. `Attributes::of_file` (`s3/src/attributes.rs`) takes that for a file with no digests, whose metadata is served unchecked.

**Fix left to try.** Serve no metadata if the digests are there and do not parse. The script of 4503 also writes JSON with spaces, and must then stop doing so.

**Test.** `5516-digests-that-do-not-parse-give-metadata-to-any-bytes.py` is expected to fail.
