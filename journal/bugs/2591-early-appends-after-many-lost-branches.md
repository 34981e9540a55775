# 2591: a log's early appends could not be read after many lost branches

**Found by.** Our own reading of the documents, which gave it as a limit.

**Showed.** A log was appended to after each of 66 reboots of its name's set. Its home was restored from before those. The bytes that the backup had could not be read.

**Cause.** The way back from a tail's last branch leads through every earlier one, and an entry remembered only 64.

**Fix.** From format level 1 on, it remembers all.

**Options that lost.** Neither was built. Joining the oldest remembered branch to the home's last is a guess, and gives wrong bytes if the two had forked. A higher limit would only move the bug.

**Cost.** An entry grows by 25 bytes for each leap or dropped intent after which it is appended to, until it is rewritten. Only failures of nodes cause those. It changes what an append does, and so waits for `finalize`.

**Test.** `the_bytes_before_any_number_of_lost_branches_can_be_read`. The test of what `restore --at` does when the way is broken now runs at the first level, where it still can be.
