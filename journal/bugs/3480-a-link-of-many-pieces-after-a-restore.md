# 3480: a link or copy of many pieces could not be read after a restore, and `status` said OK

**Found by.** The author of the fix of [2833](2833-a-young-link-cannot-be-read-after-a-restore.md), which left it. It was the larger part of [3122](3122-a-link-from-before-finalize-after-a-restore.md).

**Showed.** One replica set was restored from a backup. A link or copy that had been made since, and that another set listed, said "retry" if it had over four extents, or if its source was as young and had over four spans. `status` said OK.

**Cause.** A link or a copy is a list of pieces of other files, and that list is kept by one shard, the file's home. The entry repeated it only if it was short, since every lookup and every version in the history carries the entry. And `status` knew only of lost blocks, while here the blocks were whole and the list was lost.

**Fix.** The shard that lists the file keeps a long list in a row of its own, with the layout of each record (`namespace/shard/long_joins.rs`). The entry has only a flag. The row is written in the transaction that saves the file. A move or a restore that meets the flag asks the old shard for the row, and writes it on the new one in the same transaction. A shard drops the row with the last version that had the file there. The pass that follows a restore fetches the row, and the home makes the file again as it does from a short list.

Some files still cannot be made again: a large file that was merely moved, and appends of the lost time. The home already kept a note of the first kind. The pass now reads the extents of each tail that was written in the lost time, and leaves the same note if one is missing. That step is one that 0.2.0 has, so it needs no `finalize`. `status` says `DEGRADED` while a note is left, and from a `vouch` until the pass has ended.

**Options that lost.** None of these was built.

- *A longer list in the entry.* A `chmod` of a file with 1,000 names writes 1,000 entries in one log entry, which 4 KiB each would overflow. Each append would also copy the list into the history.
- *Fetch the list in the background.* It leaves a window just after the link, which is when a restore is likeliest to matter.
- *Remove the name of a file that cannot be read.* Later appends to it can still be read, and its blocks would be erased after the retention.

**Cost.** A new table, effect and call, all of which wait for `finalize`. Such a file takes up to 1 MiB more on the shard that lists it, and its move takes one more round. `admin wait-healthy` waits for the pass after a `vouch`, which is long on a large tree, unless it is given `--without`. A removed file counts in `status` until it is purged. A broken file that a restore has also left with two names counts until either is purged, and not before `finalize`.

**Test.** `keeper/long_joins.rs`, `a_link_of_a_young_file_of_many_appends_can_be_read_after_a_restore`, and `3064-lost-files-and-status-miss-copies-that-a-restore-broke.py`.
