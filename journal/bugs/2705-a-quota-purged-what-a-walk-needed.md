# 2705: a quota purged what a running `get -r` or `cp -r` needed

**Found by.** A tester of the core.

**Showed.** A job rewrote its checkpoint in a full quota while its directory was being copied. The copies ended with "the version that was opened has been purged".

**Cause.** The collector kept the blocks for the walk, but the shard refused every lookup of a purged version.

**Fix.** A lookup says whether its instant is a walk's, and the shard then gives the version for as long as its remains are there. A time that the user has named still gets the refusal.

**Options that lost.** Not purging what is newer than the oldest walk would let one `get -r` anywhere stop every job in a full quota. Answering all lookups would make `cat --at` work for a few seconds after a purge, and then fail in the middle. Neither was built.

**Cost.** It needs `finalize`, since there are no remains before.

**Test.** `2705-quota-purges-what-a-running-walk-needs.py`, and `a_walk_reads_what_has_been_purged_since_it_began_and_nobody_else_does`.
