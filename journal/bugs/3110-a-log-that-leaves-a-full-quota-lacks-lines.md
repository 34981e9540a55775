# 3110: a log that is moved out of a full quota lacks its last lines for a moment

**Found by** the author of the fix of [2743](2743-a-waiting-log-could-not-leave-its-quota.md), which caused it.

**How it shows.** A log's last lines wait for room, and its writer renames it to a place outside the quota. A reader of the new name can get the log without them, until just before the rename returns. If an outage begins just then, they wait for its end.

**Cause.** The lines fit only after the move, so the move and their save are two writes.

**Open, and nothing was built.** To refuse the rename, as before 2743, breaks the promise that a move out of a full quota always works. To keep both promises takes a new operation that moves and appends in one transaction.

**Test.** `log-moved-out-of-a-full-quota-lacks-lines-for-a-moment.py`, which is expected to fail.
