# 503: a `mkdir` after `vouch` stopped a replica set for good

**Showed.** `503-mkdir-after-vouch-stops-a-replica-set-for-good.py`: one set came back from a backup, and a settle met a directory that it lacked.

**Cause.** The coordinator decided by its own tree of directories, and took for granted that the shards agreed. A settle cannot fail, so the shard's nodes stopped at that entry at every start.

**Fix.** A vote reports a locked directory that is missing, and calls in it get "not found". Its name can still be moved or removed. The reverse was as bad: a shard that got an old name back could make the coordinator remove a directory that it had not locked.
A move or `rmdir` of a directory that the coordinator does not have under that name now gets "not found". So does a move into a directory whose parent has been removed.

**Test.** The script, and `tree/tests/tree/lost_writes.rs`.

**Cost.** One more fact on the wire, and a look at the directory's row for each lock. A directory that only the shards knew could then be neither moved nor removed ([883](883-a-directory-that-the-coordinator-lost.md)).
An intent that comes back with a backup waits for the coordinator's next leader, as in "A stuck name" of the runbook.
