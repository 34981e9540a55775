# 5104: a listing of a subtree shows a state that never was

**Open.** No fix has been built.

**Found by** the review of b8b6e82a.

**Shows.** A client removes `old`, and is then told that `new`, which is being created on another shard, does not exist yet. One `fs.find` lists both (P2). With no fault, 1 of 2,971 listings showed it with one replica set, and 8 of 2,923 with two. Slow syncs in one set make it certain. `ListObjectsV2`, `snapshot create` and `backup create` showed it too, and the last two keep that state for good.

**Cause, by reading.** Two orders are in use. A listing of a subtree reads by log time, which an entry gets when it is appended. A lookup goes by commit, and passes over an entry that is stamped and not yet committed. So the write with the earlier stamp can come later in the order that lookups fix.

**Fix left to try.** Have a lookup wait for uncommitted entries that were stamped before it arrived, by going by the leader's last index and not its commit index. That costs reads a wait for writes in flight.

**The narrow form, by reading.** A lookup would wait only for an entry in flight that touches its own directory. That takes three changes to the path of every read:

- The leader must be asked each time. Two followers whose logs are all applied now settle a read (`ReadState::needed_entry`), and know nothing of an entry that the leader has stamped and not yet sent. So a slow leader would hold up all reads of its shards.
- A confirmation must say which directories the entries beyond the commit index touch. It is now a few numbers for a whole group, shared by all reads of a round, and `consensus` does not know what a directory is.
- Each lookup in a busy directory waits for a sync.

To look only at the answering replica's own log would pass the script, and leave the fault wherever the leader is late to send.

**Test.** `5104-listing-of-a-subtree-shows-a-state-that-never-was.py` is expected to fail.
