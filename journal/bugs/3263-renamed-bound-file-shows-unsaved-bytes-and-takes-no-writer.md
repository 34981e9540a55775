# 3263: a renamed bind-mounted file showed unsaved bytes

**Found by** a tester of the fix of 1920, which caused it.

**Showed.** After a rename, writers got `ESTALE`, and an unrelated reader saw unsaved bytes.

**Cause.** An open that comes with no lookup is either through a bind mount or through a descriptor's link in `/proc`. The second may share a draft unchecked. The mount told them apart by searching the caller's table of mounts for the name that the file had when it was first written there. The kernel lists the bind mount under the new name, so each open was taken for a descriptor's.

**Fix.** An inode that has once been lent to a draft is known to be bound, so the mount no longer searches for its name. Only a path that is seen to name a descriptor is taken for one.

**Not chosen.** To try both the first and the present name. The kernel's entry follows renames only until a stranger's lookup has replaced it, so after two renames it can have neither.

**Cost.** On a mount that cannot see paths, an open of such a file through `/dev/fd` is treated as one through the bind mount, even after that has been unmounted.

**Tests.** `3263-renamed-bound-file-shows-unsaved-bytes-and-takes-no-writer.py`, and `stat_of_a_bound_file_shows_what_its_name_would_and_changes_nothing_for_those_who_have_it_open`, which renames twice.
