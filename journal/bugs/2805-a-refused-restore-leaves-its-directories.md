# 2805: a restore that a quota refuses leaves its directories

**Found by.** The author of the fix of 2902, by reading.

**Showed.** `restore` exits with 1, and the file's directory is back, empty.

**Cause.** Since 2018 it makes missing parents first, in steps of their own.

**Fix.** Before it makes any directory, the restore asks whether the quotas have room for all of them and for the file. That cannot foresee a writer who takes the room in between, or a quota that comes back with one of the directories. So a file's restore that meets any definite no after it has changed something now says "only a part was done", with the reason, and exits with 74.

**Options that lost.** Removing the directories again would make the empty ones the last versions of their paths, which the next `restore` takes. It was not built.

**Cost.** A few more reads, in a cluster with quotas.

**Test.** `2805-refused-restore-leaves-its-directories.py`.
