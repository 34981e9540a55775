# 507: one voter without a route abroad stopped the other regions

**Showed.** `507-one-voter-cut-from-abroad-stops-other-regions.py`: the west's tide mark stood still, and its writes timed out.

**Cause.** Only a leader feeds the learners, and the voter went on leading a third of the shards.

**Fix.** Each envelope says how many learners its sender is out of touch with. A voter is *outreached* while another that is willing to lead misses fewer. It then takes on no leadership, and after two seconds
hands over all that it has. A dead learner or a cut region is missed by all voters alike, and moves nothing.

A snapshot on a narrow link can make a learner look silent to the leader alone, and the next leader would begin it again. So a learner that had an eighth of a window on its way when it fell silent counts only after 15 s.

**Why it is safe.** It changes only whether a node says that it is willing, and when a leader asks a follower that has its whole log to stand. Either could happen at any moment before. No vote, commit or read depends on the count.
Nor can it leave a group without a leader. Unwilling voters still stand, only later, and a leader keeps its group until a willing voter is ready. Among the willing voters that hear each other, the one that misses fewest is outreached by none.

**Test.** The script; `a_voter_that_has_lost_its_learners_leads_nothing_until_they_are_back` and `learners_that_every_voter_loses_move_no_leader`; `simulated/one_route.rs`; and the [seeds of service](870-service-with-one-node-in-trouble.md).

**Cost.** One more number in each envelope. While one voter misses even one learner that the others reach, those lead its share. The other regions stand still for about 3 s before the hand-over, or 17 s under a heavy load.

**Left.** The count knows no regions. If every voter has lost a different region, none is better than another.
