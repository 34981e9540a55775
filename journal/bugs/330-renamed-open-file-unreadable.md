# 330: an open file that had been renamed became unreadable once the retention had passed

**Showed.** Its reads and writes gave `EIO`.

**Cause.** A draft looked for its saved bytes only when it needed them, under the old name and then in the past.

**Fix.** It finds them by `Locate`, which follows moves, and does so within two seconds of each open or save, while the history still leads there. That covers another mount's rename too.

**Test.** The script, and `an_open_file_that_another_mount_has_moved_outlasts_the_retention`.

**Cost.** One more lookup for a file that stays open to write, after its open and after each save.
