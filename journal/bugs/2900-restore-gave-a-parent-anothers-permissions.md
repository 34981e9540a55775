# 2900: `restore` below a moved directory gave its parent another's permissions

**Found by.** A tester of the fixes to restore.

**Showed.** After a directory above had been moved, a file's private directory came back open, or as root's.

**Cause.** The version was found by the directory's id, but the directories to make again by their old paths.

**Fix.** The search keeps the way by which it found each directory, and those are made again. If one has been made again meanwhile with another owner or group, or more open, the restore is refused: it would move a private file into the open, or a stranger's over the user's own. So it is if a later directory of that path is closed to the user, and may have a newer version.

**Options that lost.** Refusing whenever the path has changed would fail after any `mv` above. It was not built.

**Cost.** Such restores need `--at`.

**Test.** `2900-restore-below-a-moved-directory-takes-anothers-permissions.py`.
