# 2564: `sync` succeeded in an old primary that was cut off in a move

**Found by.** A tester of the change of primary.

**Showed.** East accepted a move and was cut off before it heard the conclusion. West confirmed a replacement. In east `sync` exited with 0, and `cat` gave the old bytes.

**Cause.** Fenced voters still confirm reads, and a catch-up in the primary was only such a read.

**Fix.** A node of the primary answers no catch-up once it has accepted a next epoch, is deposed, lacks the lease, or hears no leader in any group. Plain reads go on.

**Options that lost.** Asking most voters at each catch-up would be exact, for a new call. It was not built.

**Cost.** A voter that missed the fence can still answer until it notices that its leaders are gone. A client that takes east for the primary still skips its own catch-ups, but none of its writes is confirmed.

**Test.** `tests/bugs/sync-succeeds-in-an-old-primary-that-is-cut-off-in-a-move.py`, and `a_lone_primary_goes_on_at_the_operators_word_until_another_region_is_back` for the lease.
