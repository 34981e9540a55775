# A mount left out some of a caller's groups

**Found by** the review of f470ff93. A member of a group that a file shuts out read the file.

**Causes.** A request could name 1,024 groups, and the mount and the library cut longer lists. And a mount that was out of descriptors took a failed read of `/proc` for "no groups".

**Fix.** A request may name as many groups as Linux allows. When an open in `/proc` finds no descriptor, the files that are kept there are closed. If it still fails, so does the call, with `ENFILE`.
A caller that the mount cannot see at all must also pass as a member of the file's group, to open it.

**The options that lost.** Refusing such a user would take the whole mount from them. Sending only the groups that matter needs the owner of each directory before it is looked up.

**Cost, and what is left.** A user's lookup that the cache answers now reads `/proc` too. A server of 0.2.0 refuses a user in over 1,024 groups. For the lookups of a caller outside the mount's pid namespace, see [3162](3162-an-unseen-caller-entered-a-closed-directory.md). For its writes, see [3403](3403-an-unseen-caller-wrote-where-its-group-may-not.md).

**Tests.** `2205-mount-ignores-groups-beyond-1024.py`, now also with 65,536 groups, and `2205-mount-without-descriptors-forgets-a-callers-groups.py`.
