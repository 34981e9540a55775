# 890: a short file whose id named no shard kept the version that it replaced for ever

**Showed.** A user sent such a save by a raw call, and removed the file. The old version's blocks were never erased.

**Cause.** Since [116](116-moved-replacement.md) a replaced version waits for its replacement's home, also if that has no blocks. Only the ids of files with blocks, and of appends, were checked.

**Fix.** Every new file's id must name a shard.

**Test.** `a_short_file_whose_id_names_no_shard_does_not_keep_what_it_replaces_for_ever`.

**Cost.** None.
