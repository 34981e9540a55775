# 3162: a caller that the mount cannot see entered a directory that shuts out its group

**Found by.** The author of the fix of 2205, which left it.

**Showed.** A directory had mode 705. Through a mount with a pid namespace of its own, a member of its group listed what was below it.

**Cause.** Such a mount cannot read a caller's supplementary groups, so the cluster judged the lookup by the primary group alone.

**Fix.** To look a name up, such a caller must also pass as a member of the directory's group, as it already had to for an open.

**Cost.** A directory that shuts out its group is closed to all such callers but its owner and root.

**Test.** `3162-unseen-caller-lists-a-directory-that-shuts-out-its-group.py`.
