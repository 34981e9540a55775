# 218: a listing showed a save without a move that had been answered before it

**Showed.** With a shard's clock behind the coordinator's, a save got an earlier time than a move that had been answered but not settled. A listing at a time between the two showed only the save.

**Cause.** Nothing ordered a shard's own write after the decisions of the intents beside it.

**Fix.** A shard takes a write in a directory that has intents only as `MutateAfterDecisions`. Its leader sends that once its clock has passed the coordinator's confirmed log time.

**Test.** `a_listing_never_shows_a_save_without_a_move_that_was_answered_before_it`. The test's stand-in for a leader, `World::send`, takes that step too.

**Cost.** The log format. Such a write takes one more round trip within the primary, and waits while the coordinator has no leader.
