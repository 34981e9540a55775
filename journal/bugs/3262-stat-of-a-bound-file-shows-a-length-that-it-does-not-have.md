# 3262: a bind-mounted file showed its old length

**Found by** a tester of the fix of 1920.

**Showed.** After a rewrite elsewhere, `stat` gave the old length until somebody opened the file.

**Cause.** A `stat` by path relies on the lookup before it, and a bind mount makes none. The mount took the call for an `fstat`, which must keep its version. For the same reason a stranger's `stat` showed the length of a writer's unsaved bytes.

**Fix.** If the call has come through a bind mount, the mount answers with the newest saved version, or with the draft for its writer's relatives (`newest_by_bind_mount`). The inode itself does not move, since somebody may have it open. The mount sends an empty invalidation first, which makes the kernel show the reply without keeping its length.

**Not chosen.** To move the inode, as an open does. That fails while a reader has it open, and would change what the reader's `fstat` shows.

**Cost.** One request for such a `stat`. An `fstat` reads the caller's table of mounts if its descriptor has `O_PATH`, or if its version is known to have been replaced.

**What is left** belongs to [3105](3105-a-bound-file-serves-one-use-at-a-time.md). While the file is open there, a rewrite can take half a second to show, as an append does for `fstat`. A mount that cannot see paths then cannot tell `stat` from `fstat`, and shows what is open.

**Tests.** `3262-stat-of-a-bound-file-shows-a-length-that-it-does-not-have.py` and `stat_of_a_bound_file_shows_what_its_name_would_and_changes_nothing_for_those_who_have_it_open`.
