# 2404: a majority that was told of its old disks served anyway

**Found by** the review of f470ff93.

**Showed.** Two voters came back from images, and a third that lagged told them so. The set served with no `vouch`, and denied a saved file. A restart made a voter forget that it had been told.

**Cause.** The echo set a flag in memory that only `vouch` read. Surveys went by `has_lost`, which only the marks set.

**Fix.** The echo now sets `has_lost`, and the header's `loss`, as a missed mark does. That alone would have broken three things, which we found by reading:

| Trap | What is done |
|---|---|
| A start on an empty disk after a reboot also raises the serial that peers remember. The right disks would then count as lost, though putting them back must end the wait. | A process that nothing relies on tells only the first serial of its generation, and such an echo shows no loss. The peer keeps the serial before it in memory, and echoes that too. |
| One restored voter could end its survey with the other's report from just before that one was told. | An unproven replica reports a possible loss until it has met all voters, and then corrects its report. |
| A voter that returns after `vouch --accept-loss` would tell of the same loss, and stop the set again. | A vouch moves the serial past the wall clock, and so past all earlier ones. |

**Failed attempt.** At first the report was corrected only by the next survey, half a second later. In the simulator that changed how a planted bug showed.

**Cost.** Two voters of three that come back from images now wait for `vouch --accept-loss`, even if the third has everything. None of them can know that it has. A test that expected them to serve now expects the wait, and the file after the vouch.

**Left.** If a node was started on a wrong disk, the voter that heard it restarts, and the node then gets an old image, that voter can only say that the disk may be old. The node is then unproven, and its survey heeds the witnesses. So this loses a write only where [those know nothing either](1813-voters-from-images-served-the-old-tree.md).

**Tests.** `a_majority_that_is_told_of_its_old_disks_waits_in_whatever_order_it_starts`, `a_loss_that_the_operator_has_accepted_does_not_stop_the_set_when_a_third_voter_tells_of_it`; `2404-majority-that-is-told-of-its-old-disks-serves-anyway.py`.
