# 2564: `sync` succeeded in an old primary that was cut off in a move

**Found by.** A tester of the change of primary.

**Showed.** East accepted a move and was cut off before it heard the conclusion. West confirmed a replacement. In east `sync` exited with 0, and `cat` gave the old bytes.

**Cause.** Fenced voters still confirm reads, and a catch-up in the primary was only such a read.

**Fix.** A node of the primary answers no catch-up once it has accepted a next epoch, is deposed, lacks the lease, or hears no leader in any group. Plain reads go on.

**Its rest.** At first a voter that had missed the fence could still answer, until it noticed that its leaders were gone. So a catch-up now also asks most voters of the set whether they have accepted a next epoch. One of any majority has, before the new primary begins. `a_voter_that_has_missed_a_move_answers_no_catch_up` shows it.

**Cost.** One more call to each neighbour, beside those that a catch-up makes anyway. A client that takes east for the primary still skips its own catch-ups, but none of its writes or locks is confirmed. It only reads an old tree, as in any region that is cut off.

**Test.** `tests/regressions/regions/2564-sync-succeeds-in-an-old-primary-that-is-cut-off-in-a-move.py`, and `a_lone_primary_goes_on_at_the_operators_word_until_another_region_is_back` for the lease.
