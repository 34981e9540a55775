# 107: one bad bit on each voter took nearly every shard down

**Showed.** Each voter had a bad block in another shard. The first set its whole store aside and pulled snapshots, so the others met theirs, and did the same.

**Cause.** One store holds all groups, and was kept or set aside whole.

**Fix.** The start after damage *salvages* the store: it copies each group whose checkpoint and state read whole into a new store, and only then sets the old one aside
(`store/src/disk/salvage.rs`, `consensus/src/real/salvage.rs`). The old one [is never deleted](123-flaky-syncs-erased-the-stores.md), `status` names it, and operations.md says how to put it back.

**Why it is safe.** No rule of consensus has changed. A group that is copied has exactly the checkpoint and the keys that it had, since a state is read through before any of it is copied.
A group that is not has no checkpoint and no key, which is what an emptied store gave every group. Recovery already judges each group by itself: one whose log
does not reach back to its state loses its proof, and knows of its loss. The new store gets its name only when it is whole and synced.

**Test.** `107-one-bad-bit-on-each-voter-takes-the-tree-away.py`, `a_bad_block_in_the_store_costs_only_the_group_that_it_belongs_to`, and a power cut before every sync of a salvage.

**Cost.** The node is down while it copies, and needs room for the copy. Without that room it stays down, and loses nothing.

**Left.** Damage that keeps a store from opening at all is [823](823-rot-in-the-stores-journal.md) and [825](825-a-bad-index-cost-the-whole-store.md). Nothing scrubs a store.
