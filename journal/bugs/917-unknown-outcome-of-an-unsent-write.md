# 917: a write that was never forwarded had an unknown outcome

**Showed.** Seed 1417. A region's connections to the primary were held up for 1.3 s. A write that began meanwhile was told "outcome unknown", though it had never left the region.

**Cause.** A node gives up a call when its peer has been silent for half a second. If the peer was that silent already, it queued the call, withdrew it at once, and answered `Lost`.

**Fix.** While a node outside the primary hears another voter of the group, it does not queue a call for a leader that is already silent, and answers that it knows no leader. The client tries again as before, and is refused if the primary stays away.

**Test.** The seed, and `nor_does_a_write_that_comes_when_its_leader_alone_is_already_silent`.

**Cost.** None.

**Left.** If all voters are silent, as in the first 1.5 s of a cut, such a write is still told "unknown", which is cautious but not untrue. Refusing it too passed the seeds, and was not kept:
the scripts that need an unknown save would have had half a second to make one.
Nor is it done within the primary, where `they_get_over_it_under_a_fifth_more_load` then failed.
