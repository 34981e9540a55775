# A log that waited for quota could not be emptied or moved out

**Found by** a tester of the clients.

**How it showed.** `ftruncate` and `rename` gave `EDQUOT`, though either would have made room.

**Cause.** Both save the waiting lines first. The truncation excused only `ENOSPC`, and the rename nothing.

**Fix.** The truncation excuses `EDQUOT` too. The lines go along with a rename if they have room at its target, and are saved there before it returns. A stranger may also rotate a log whose writers are still there.

**Options that lost.** Letting the lines go along with every rename would have `job >> tmp; mv tmp final` publish a log that lacks them. It was not built.

**Cost.** So a writer's own rename within the full quota is still refused. Between the move and the save, the target lacks the lines for a moment.

**What became of those two.** The refusal breaks no promise. A writer's rename is also a save (M1), that save does not fit, and M24 demands that the `mv` then fails. The moment does break M24, and is [3110](3110-a-log-that-leaves-a-full-quota-lacks-lines.md).

**Test.** `2743-log-that-waits-for-quota-cannot-be-emptied-or-moved-out.py`.
