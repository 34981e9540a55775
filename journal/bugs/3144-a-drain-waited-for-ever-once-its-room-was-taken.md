# 3144: a drain waited for ever once its room was taken

**Found by** the author of the fix of 511. It was a part of 2313.

**Showed.** The other disks filled just after a drain had been accepted. The command said how many volumes were left, and never returned.

**Cause.** Whether a drain can end was judged only at its start.

**Fix.** If no volume has moved and no disk has gained bytes for a whole `--timeout`, the command has the drain judged again. If it would now be refused, the command says why and exits with 75. The disks stay marked, so nothing is undone, and the drain goes on by itself once there is room.

**Options that lost.** Neither was built. Keeping the drain's room from writers would refuse users' files for an operator's chore, on an estimate. Letting the drain use the slack would leave none for the repair of a dead disk.

**Cost.** A script that waited for the room to come must run the command again. Judging again marks the disks again, which at first could undo a `--cancel`. That was [3463](3463-a-waiting-drain-undid-a-cancel.md).

**Test.** `3144-drain-waits-for-ever-once-its-room-is-taken.py`.
