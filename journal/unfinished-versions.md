# Unfinished versions

**Problem.** What a mount could not save lay for an hour in the spool of one machine, under a random name, readable only by the mount's own user. On a shared machine
that is root, so the writer could not get its bytes; on a preempted machine nobody could. Any user's write that filled the spool erased all of them, unlogged.
See [850](bugs/850-truncating-writer-is-refused-after-an-update.md) and [1340](bugs/1340-unsaved-bytes-stayed-on-one-machine.md).

None of the options below was measured. They were weighed by what can go wrong.

## Where they are kept

| Option | Verdict |
|---|---|
| A new `Ending` in the table of past entries | Pruning, `check` and reconciling would come free. But a lookup at a past time takes the first version that ended after it, so a row that was never listed would hide the real one. Five readers of that table would each need a filter, and one that is forgotten is a leak. |
| A file in a hidden directory of each user | No new tables, but the name's history does not lead there, and nothing bounds or expires it. |
| **Two tables of their own** | Chosen. No old read can see them. They reach `check` as an entry that ended when it began, which `check` already takes for an owner that is not listed. |

The save is `Op::Save` with one more `Onto`, so keys, the proof of blocks, epochs, fences, retries and forwarding are the same code.

**The file's home must be the directory's shard.** A version can be purged at once, by the bound or for space. If its record were on another shard, that purge could be
relayed before the settle that writes the record, which would then stay for good. On one shard the two are written, and lost in a restore, together, so reconciling need not know of them.

**A restore copies.** Handing the file to a new entry, as `restore` does, would save the copy. It would also need a lock against pruning, a new fact and effect, and
an answer for shards that are restored alone. The copy needs room, and in return the version stays and can be restored again.

**Once, across crashes.** A request id lasts ten minutes, and a mount may be down for longer. The note holds the key from which the file id's random part follows, and the shard
drops a version whose writer and random part it has already. The new one is dropped, not the old, so a lagging region never sees neither. No write-ahead log of requests is needed, unlike for pending logs.

**The bound is per name, and takes from the user who has the most.** Oldest first would let anyone who may write a directory push out another's.

**Space.** The first plan had the server refuse them when storage is short. By then the blocks are uploaded, and stay until the sweep a day later, at each retry. So the mount asks before it uploads,
and wants half as much room again as the level at which shards purge them. Without that gap it would move bytes from a safe spool to where they are purged two seconds later.

## On the mount

The bytes always get a name and a note in the spool first, and are sent from there: one path for a healthy cluster, an outage and a restart. Only if the spool has no room for the note are they sent once from where they are.

A version is the whole file, so the saved bytes that a draft began with are copied in. Only the new bytes would be cheaper for a long log, but `restore --unfinished` would then cut the file down to them.

**A leak that the first sketch had.** Root's mount reads a file for a user who may only write it, in order to update it in place. The spool then holds bytes that this user must not see,
so that version belongs to root. The same goes for a write-only file that several users have open.

**A wrong first try at "a removed file leaves none".** For a draft whose save had already failed, a removal by any relative of its writer took the draft's name away. That dropped refused bytes when the
file removed was another's, and let a later rename through that the mount's model refuses (seed 2000003). Now the draft keeps its name, and is discarded only if its own file was removed.

## Not built

A draft that is still open when the mount gets `kill -9` leaves nothing, unless it is a log with a note. That would take a note for every spooled draft, renewed at each rename, truncation and save.
