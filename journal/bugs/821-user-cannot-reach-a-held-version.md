# 821: a user could not restore a held version once a directory above it had been touched

**Showed.** With a credential of one user, `restore --at` failed after a directory's mtime had been set.

**Cause.** Such a user is shown a removed version only if the way to it was open while it lasted. Any change to a directory's attributes ends a version of the directory, and once that is pruned its permissions of that time were unknown.

**Fix.** A directory keeps the time since which it has had its owner, group and mode.

**Test.** `replacements::a_user_can_restore_a_held_version_after_its_directories_were_touched_but_not_after_they_were_opened`.

**Cost.** Store: 8 bytes for each directory.

**Limit.** If a directory above has been given other permissions, or moved, longer ago than the retention period, the user gets an error and root must restore the version. To go by the present permissions would
show what was replaced while the directory was closed.
