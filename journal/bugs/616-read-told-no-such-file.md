# 616: an open file was purged under its reader

**Showed.** A retention period after a file was replaced or removed, a read on a mount gave `EIO`, and the library's `read_at` said "no such file". The benchmark met it with a retention of 6 s.

**Cause.** An open file held nothing in the cluster. Since [120](120-reader-after-a-cut.md) a read that waited for storage nodes pinned its file, unless it took the file for lost. A region whose storage nodes are all down looks the same.

**Fix.** Every `Reader` holds a pin, and so does the saved part of a mount's file that is open to write (`client/src/pins.rs`). A pin is first sent after an eighth of the retention, in one call for each shard,
and is renewed at that pace. It is logged, and ages as a removal does: not in an outage, and not while a region is behind. So it survives a change of leader and a cut, and lapses by itself.
No read waits for it. A shorter retention takes effect a round of pruning late, so that clients can pin first.

**Test.** `616-open-file-is-purged-under-its-reader.py`, `616-every-client-keeps-its-open-file.py`, and `open_files` in the keeper's scenarios. Three older tests waited for the purge of a file that they had open.
They now shorten `region_grace` to get it, and two more close the file first.

**Cost.** With the defaults, nothing is sent for a file that is open for under three hours, but a client that has files open asks for the map once a minute. A removed file keeps its room while it is open, and for
up to a retention period and 5 s more. That goes for a lost file too, so a read of one waits until its process is killed. Wire and log: `Pin` names many files.

**Limit.** For a client that is stopped, or cannot reach its region, see [922](922-stopped-client-lost-its-open-files.md). A pin puts a purge off for no longer than `region_grace`, or any user who may read could fill the cluster for good.
There is no limit on how many files one user pins, since a file has one pin however many ask, and a limit would break the promise for the next file.

A client hears of a shorter retention at once if it is connected. Since 922, one with open files connects again as soon as its node has restarted.

**Hole.** A client keeps to one metadata node while that answers. If that node alone had no route to the leader, no pin was logged, while the others moved the tide mark on, and the file was purged.
The client now asks the other replicas too: `open_files_are_kept_while_one_metadata_node_has_no_route_to_the_primary`.

**Failed attempt.** Having the benchmark take "no such file" for "retry" only hid the bug, and was undone.
