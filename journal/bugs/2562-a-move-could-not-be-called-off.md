# 2562: a move could not be called off while a minority of its target lived

**Found by.** A tester of the change of primary.

**Showed.** West lost its majority while the nodes were being fenced. East stayed fenced, and `move-primary east` was refused until west's last node was killed too.

**Cause.** Calling off asked for a quorum in every region in which a fenced node answered.

**Fix.** A region without a quorum is left out, unless a promotion has fenced it or it must accept what the primary has. Its nodes follow the primary's word. So the move that failed also lifts the fence itself, in its next try.

**Cost.** None.

**Test.** `a_move_whose_target_has_lost_its_majority_under_the_fence_is_called_off`, and `tests/regressions/regions/2562-move-cannot-be-called-off-while-one-node-of-its-target-lives.py`.
