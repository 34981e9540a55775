# 2804: `test -r` said yes at the top of a snapshot that is closed to the user

**Found by.** A tester of the fix of 2213, which caused it.

**Showed.** A user who could list and read nothing in a mounted snapshot passed `test -r` and `cd` at its top.

**Cause.** Where no one mode can say who reached the snapshot's source, the mount checks each lookup and `opendir` in the top. The kernel answered `access` and `chdir` by itself, from the mode that it had kept.

**Fix.** The kernel no longer keeps the attributes of such a top. So it asks for them before each check of a right there, and the mount refuses that request to a caller who is shut out. The kernel passes the refusal on.

**Options that lost.** Neither was built. If the mount took over all checks, the kernel would no longer guard inotify and FIFOs there ([3183](3183-inotify-showed-names-in-a-snapshot.md)). If each caller were shown another mode, two callers at once could be judged by each other's, since an inode has one.

**Cost.** Each path through such a top makes one more request to the mount's process. A user who is shut out cannot `stat` the top, as they could not its source.

**Tests.** `2804-access-says-yes-at-a-closed-snapshots-top.py`, and `a_mounted_snapshot_lets_in_just_those_who_passed_every_directory_above_its_source`.
