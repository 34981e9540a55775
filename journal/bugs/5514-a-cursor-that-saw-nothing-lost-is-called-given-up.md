# 5514: a cursor that saw nothing lost is called given up

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** After `vouch --accept-loss` and a new write to the directory, a good cursor is refused. So is a cursor of the new primary in a lost region that has not rejoined.

**Cause, by reading.** `client/src/feed/mod.rs` compares the cursor's digest with the new history at the cursor's time, which by then has the new writes.

**Fix left to try.** Compare at the earlier of the cursor's time and the time of the loss, which the shard has.

**Test.** `5514-a-cursor-that-saw-nothing-lost-is-called-given-up.py` is expected to fail.
