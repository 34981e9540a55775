# 519: a region that was cut off again while it caught up stopped reading

**Showed.** Files that had never changed could not be read.

**Cause.** One set had applied pruning past the region's tide mark, and refused every read of that time.

**Fix.** Pruning only takes versions away, so one that is found is right. A read of a pruned time now fails only if its answer may have been pruned: a lookup of a name that has changed since, or a listing of a directory that has.

**Test.** `519-second-cut-after-the-grace-stops-reads.py`, `history::what_has_not_changed_can_be_read_before_the_history_begins`.

**Cost.** None. `--at` a time before the retention period now works for what has not changed.

**Limit.** What did change during the absence still says "retry" until the region has caught up, which is [822](822-second-cut-and-what-changed.md). Having a learner put off pruning would not mend that: after so long an absence it gets a snapshot, which has been pruned already.

**A hole, mended later.** If a directory had been touched in the absence, or had gained an entry after a user set its mtime, its attributes of the old time were pruned, and no name in it could be read.
A lookup needs only its permissions, and now goes by those if they have not changed since. The test is `history::it_can_be_read_in_a_directory_that_has_been_touched_since_unless_that_has_other_permissions`.
