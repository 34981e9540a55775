# 1150: `restore --at '10m ago'` took each path from another instant

**Showed.** Thirty files were overwritten, and restored by one command in the west. It exited with 0. Eight had their old bytes, and the rest were left as they were.

**Cause.** "Ago" was counted anew for each path. The date moved on while the command ran, and passed the overwrites.

**Fix.** It is counted once, before the first path.

**Test.** `commands::a_restore_of_many_paths_takes_them_all_from_one_instant`.

**Cost.** None.
