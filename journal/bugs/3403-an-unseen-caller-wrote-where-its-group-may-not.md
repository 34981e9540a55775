# 3403: a caller that the mount cannot see wrote where its group may not

**Found by** the author of the fix of 2205. The fix of [3162](3162-an-unseen-caller-entered-a-closed-directory.md) left it.

**Showed.** Through a mount with a pid namespace of its own, a member of a directory's group made, moved and removed names there, though its mode was 757. It also set the times of a file of mode 646.

**Cause.** Such a mount cannot read a caller's supplementary groups, so the cluster took the caller for a stranger to the group.

**Fix.** Before it changes a name, times or an extended attribute for such a caller, the mount refuses what others may do and the group may not.

**Cost.** One more read for each such write. A directory of mode 757 is closed to the writes of all such callers but its owner and root.

**Test.** `3403-unseen-caller-writes-where-its-group-may-not.py`.
