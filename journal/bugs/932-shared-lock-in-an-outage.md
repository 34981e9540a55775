# 932: a shared lock was granted beside an exclusive one in an outage

**Showed.** While the primary's voters restarted, another region granted a shared lock through a descriptor that could write. In the primary itself a wait for one ended with a grant as the outage did.

**Cause.** Any shared lock was granted if its request to the primary failed. That held even if the grant's lookups had then waited until the primary was back.

**Fix.** Only a reader's lock is granted unasked: one through a descriptor that only reads, or on the bytes that SQLite locks, since it opens to write even for a query. Any other waits, or gives `EAGAIN`.
After its lookups an unasked grant asks again, unless its region still does not hear the primary. And a lease that is near the end of its term no longer covers a further lock on its mount.

**Again.** The second script failed once at a load of 300. An unasked grant skipped its second request if a node had said that it did not hear the primary, and that word stands when a fresh one takes over 250 ms.
I found that by reading, and have no test that forces it. The grant now always asks again. In a known cut the answer comes at once.

**Not chosen.** To read the lease at the tide mark takes a new call, and misses each lock that is taken after the cut began.

**Test.** Both scripts, and `a_shared_lock_through_a_descriptor_that_can_write_excludes_in_a_cut_too`.

**Changed tests.** `786-reading-through-o-rdwr-fails-in-a-cut.py` now takes its `flock` through a descriptor that only reads, and `a_shared_lock_is_granted_in_a_cut_and_excludes_again_afterwards` locks one of SQLite's bytes.
Both had asked for the grant that is this bug. Their assertions are the same.

**Cost.** In a cut, a program that opens a file to write and takes a shared lock on it waits, even if it would only have read.

**Limits.** A region cannot tell a cut from an outage of the primary, so a reader's lock is granted in both. Its holder reads one saved version of that file.
