# 1571: a mounted snapshot listed a directory for a user who could not search it

**Showed.** In the audit, a stranger listed a directory of mode 744 through `mount --snapshot`. The live tree says `EACCES`.

**Cause.** The kernel checks that mount's permissions, and asks only for the right to read. The cluster wants the right to search too.

**Fix.** Such a mount shows the directory without the right to read for a group or others who may not search it. To check each `opendir` instead would make a warm program ask the mount again.

**Test.** `a_mounted_snapshot_lets_nobody_past_a_closed_directory_in_it_or_above_it`.
