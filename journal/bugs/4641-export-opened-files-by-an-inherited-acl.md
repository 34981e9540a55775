# 4641: `export` opened files by an inherited ACL

**Found by** reading [the writer of local trees](../export.md) against I6: it looked only at attributes in `user.*`.

**Showed.** LOCAL was below a directory whose default ACL names a user. That user could read the copy of a file of mode 640, and list that of a directory of mode 770. `backup get` has the same writer.

**Cause.** A new entry inherits its directory's default ACL, and the group's bits of its mode are that ACL's mask. A draft has mode 600, so the mask shut everybody out until the original's mode was set.

**Fix.** No original has an ACL, so a copy's counts as an attribute that is left over. It is removed while the entry is still closed, and a second run removes it from an earlier copy.
Default ACLs stay, since they open nothing that is there. An NFSv4 ACL is not looked at.

**Test.** `4641-export-opens-files-by-an-inherited-acl.py`.
