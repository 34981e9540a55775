# 3463: a waiting `drain` undid a `--cancel`

**Found by** the author of the fix of [3144](3144-a-drain-waited-for-ever-once-its-room-was-taken.md), which caused it.

**Showed.** A drain stood still, and its command had it judged again. Another operator's `--cancel` returned just then. The disks were marked once more, and the first command went on to say that the node could be switched off.

**Cause.** To have a drain judged, the command starts it again. Each such call carries a ticket that any other drain or cancellation makes void. But the command took its ticket after it had looked at the disks, and took a new one when that had become void.

**Fix.** It takes the ticket first, then names only the disks that are still draining, and gives up that judgement if the ticket is void. Its next look finds the cancellation.

**Cost.** One more listing of the disks for each judgement. A server of 0.2.0 gives no tickets, so against one the race remains.

**Test.** `3463-waiting-drain-undoes-a-cancel.py`.
