# 4009: a call that could not be read counted as a yes

**Found by** reading the code of ec2acdd3.

**Showed.** With the calls garbled in the simulator, a primary went on confirming writes although no region had renewed its lease. And `sync` succeeded although no other voter had said that the primary has no successor.

**Cause.** A node of 0.2.0 knows neither call, and answers `Malformed`. Both checks took that for consent, so that a rolling upgrade would not stop the primary. They did so at every format level, so the next required field in either call would have switched its check off.

**Fix.** Only a yes is a yes. The same pattern is gone from the poll of the tide mark, the detour to a leader, the search for lost files, a drain's ticket and the recount in `check`.

**Option that lost.** Accepting `Malformed` only before `finalize` would have kept an unsafe mode for every later upgrade.

**Tests.** `a_call_that_cannot_be_read_renews_no_lease` and `nor_does_it_show_that_the_primary_has_no_successor`. Both failed without the fix.
