# 925: a user replaced another's new file in a sticky directory, and its close saved nothing

**Showed.** Root had a new file open in a directory of mode 1777. Another user's process, which descended from the writer, renamed a file onto its name. Root's close returned 0, and the name held the other user's bytes.

**Cause.** A writer's descendants find its new file, so a rename onto that name removes it. The sticky bit was checked only by the cluster, which had not heard of the file.

**Fix.** The mount checks such a target as it does for `unlink`.

**Test.** `a_writers_descendant_cannot_replace_its_new_file_in_a_sticky_directory`.

**Cost.** None.
