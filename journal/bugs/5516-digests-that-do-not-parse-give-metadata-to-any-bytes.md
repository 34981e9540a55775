# 5516: digests that do not parse give metadata to any bytes

**Found by** the review of b8b6e82a.

**Showed.** The attribute is written back as the same JSON with spaces. A file of other bytes and another length then has the object's metadata (G7).

**Cause.** The shard adds a second `tags` to such JSON, which then does not parse. `Attributes::of_file` (`s3/src/attributes.rs`) takes that for a file with no digests, whose metadata is served unchecked.

**Fix.** Digests that are there and do not parse vouch for no bytes. And the shard adds no second `tags` to JSON that has been reformatted.

**Cost.** None.

**Test.** `5516-digests-that-do-not-parse-give-metadata-to-any-bytes.py`.
