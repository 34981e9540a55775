# 2851: `restore` leaves out an earlier run of `rm -r` on a mount

**Found by.** The audit, in most of its runs. It is what [2597](2597-restore-exited-with-0-after-two-runs-of-rm-r.md) left of H1's "however many runs that took".

**Showed.** After two runs over 30 s apart, `restore` names what the first took, leaves it out, and exits with 1.

**Cause.** A mount sees a process list a directory and unlink some names. An interrupted `rm -r` and a job that drops its old files make the very same calls.

**Mended for a run that is killed,** as by Ctrl-C, which is what the audit does: see [3404](3404-restore-left-out-a-killed-run-on-a-mount.md).

**Given up** for a run that ends by itself, as after an error. Its calls and its end are then those of a job that drops old files and meets an error. One of the two is owed its files back and the other is not, so no rule is right for both. Only the program's name tells them apart, and M14 rules that out.
The same is left where the mount cannot learn or report the kill: before Linux 6.15, in an outage, or if the mount dies too. `restore --at` gives either tree exactly.

**Test.** `2851-restore-leaves-out-an-earlier-run-on-a-mount.py`.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
