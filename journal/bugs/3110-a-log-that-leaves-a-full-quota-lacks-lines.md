# 3110: a log that was moved out of a full quota lacked its last lines for a moment

**Found by** the author of the fix of [2743](2743-a-waiting-log-could-not-leave-its-quota.md), which caused it.

**How it showed.** A log's last lines waited for room, and its writer renamed it to a place outside the quota. A reader of the new name could get the log without them, until just before the rename returned. If an outage began just then, they waited for its end.

**Cause.** The lines fit only after the move, so the move and their save were two writes.

**Fix.** They are one. An append can name a place to which its file moves in the same step. The shard applies the rules of both, and charges the new bytes only to the quotas above the target. The request is noted in the spool like any other save of a log, so a mount that dies in the middle neither loses nor repeats the lines.

**Options that lost.** Neither was built. To refuse the rename, as before 2743, breaks the promise that a move out of a full quota works. To move the log under a hidden name first would show that name, and leave it behind after a crash.

**Cost.** The request is new, so until `finalize` such a rename gives `EDQUOT`, as it did in 0.2.0. So does one for which the lines of two users wait, since a request has one user. And whoever renames a log that its writers have left needs the right to write it. In each case the rename fails whole, which is what M24 asks when the output cannot be saved. A stranger who rotates a log whose writers still run moves it as before, and their lines follow.

**Test.** `3110-log-moved-out-of-a-full-quota-lacks-lines-for-a-moment.py`.
