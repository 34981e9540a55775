# 2851: `restore` leaves out an earlier run of `rm -r` on a mount

**Found by.** The audit, in most of its runs. It is what [2597](2597-restore-exited-with-0-after-two-runs-of-rm-r.md) left of H1's "however many runs that took".

**Showed.** After two runs over 30 s apart, `restore` names what the first took, leaves it out, and exits with 1.

**Cause.** A mount sees a process list a directory and unlink some names. An interrupted `rm -r` and a job that drops its old files make the very same calls.

**Given up.** One of the two is owed its files back and the other is not, so no rule over those calls is right for both. Only the program's name tells them apart, and M14 rules that out. `restore --at` gives either exactly.

**Test.** `restore-leaves-out-an-earlier-run-on-a-mount.py`. The audit names this bug, and still exits with 1.
