# 961: the old name of a directory that a restored shard had got back could not be removed

**Showed.** A directory is moved to another parent, or removed. Then the old parent's shard alone comes back from a backup. It listed the old name again, and `rmdir` and `mv` of that got "not found".

**Cause.** The coordinator [took a name back](883-a-directory-that-the-coordinator-lost.md) only if the directory's own shard agreed, and never for a directory that it had removed.

**Fix.** A name that a shard lists under the transaction's lock is believed. If the directory also has another name, on a way from the root whose every step the shards [have confirmed](991-paths-by-a-tree-that-lost-writes.md), `rmdir` drops this name alone,
whatever is in the directory. Otherwise this may be the only way to it, and it is treated like any directory.

A name whose directory is gone made every path through it "stale" for ever, so `stat`, `ls` and `rm -r` ran into their timeouts. A client that has walked by the shards in vain now asks whether the directory exists, and then says "not found". `rm -r` removes such a name,
and does not descend into a second name that a directory has inside itself.

**Test.** `tree/tests/tree/lost_writes.rs`, and `simulated/one_set_restored.rs`: random changes, a restore of either set or of both, more changes, and then `rm -r` of everything. 450 seeds passed.

**Cost.** One question and one fact on the wire. The question scans the parent's entries, once for each directory that needs it, and only after writes were lost.

**Left,** after a loss that [the promises do not cover](../../docs/running/operations.md#a-diverged-region). `rm -r` of a second name removes what is listed under it, which is also under the first. A mount cannot look up a name whose directory is gone, so that takes `tidewater rmdir`.
A directory whose own shard has lost its move is checked against its old ancestors for a credential of one user, until it is moved to another parent.
