# 415: blocks whose id named no shard were never erased

**Showed.** A user stored blocks under a file id whose home does not exist. No sweep erased them.

**Cause.** An erasure needed a fence from the file's home.

**Fix.** A cluster's shards never change and such a file cannot be saved, so its blocks are erased like those of any abandoned file.

**Test.** `attacks::orphans`, and `blocks_whose_id_names_no_shard_are_reaped`.

**Cost.** None.
