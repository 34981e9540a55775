# 2304: `place` never ended while a node abroad was down

**Found by** the review of f470ff93.

**Showed.** With one node of the west down, a node that was to leave the east's set kept its leaderships, and so its votes.

**Cause.** A voter does not offer to lead if another misses fewer learners. But each counted over its own groups. The leaving node had few groups left, missed no learner, and so put all its heirs off.

**Fix.** A voter compares itself only with those who vote, and are to stay, in all of its groups. Only they have all of its learners.

**Options that lost.** Sending the set of missed learners would be exact, but changes every envelope. Letting an unwanted leader hand over to an unwilling voter would end the move, but until then SIGTERM would find no heir. Neither was built.

**Cost.** While a placement changes, a voter that is cut from its learners may lead for longer.

**Tests.** `a_leader_that_is_to_leave_hands_over_to_voters_who_miss_a_learner_of_another_group`; `2304-place-never-ends-while-a-node-abroad-is-down.py`.
