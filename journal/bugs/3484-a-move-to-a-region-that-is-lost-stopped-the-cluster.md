# 3484: a move to a region that was then lost stopped the cluster for good

**Found by.** The author of the test of [3485](3485-an-accepted-move-cannot-be-called-off.md). Both were a part of [2123](2123-a-walk-a-move-and-a-rejoin.md).

**Showed.** East had accepted a move to west. The command died, and west was lost. `move-primary` waited for west, whichever region it named, and `promote east --lost west` was refused, since east was still the primary. No command could give east its writes back.

**Cause.** A move was finished only with its target's consent, and a promotion had to give up the present primary.

**Fix.** If the primary has accepted a move to a region that the operator declares lost, `promote` first finishes the move among the survivors. The primary's acceptance has already ruled out any other outcome. West is then the primary, as it may believe already, and an ordinary promotion gives it up. That waits out its lease, and `rejoin` lists what it alone has taken.

**Cost.** The nodes restart twice. Without `--yes` the command cannot show the cut beforehand. It keeps all that east had.

**Test.** `a_primary_whose_successor_is_lost_in_an_accepted_move_can_be_promoted_and_loses_nothing`, and `so_can_one_whose_successor_has_begun_its_epoch_behind_a_cut`.
