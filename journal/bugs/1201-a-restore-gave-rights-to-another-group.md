# 1201: a user's restore gave the rights of one group to another

**Showed.** A user restored a directory of mode 2770, whose group they were not in. It came back open to their own group. A stranger's directory of mode 2777 came back with the set-gid bit of the user's group,
and since [1155](1155-a-strangers-file-stopped-a-restore.md) a stranger's file of mode 664 came back writable by that group.

**Cause.** A copy, and a directory that is made anew, kept the mode even where it could not keep the group.

**Fix.** Under another group, the group and the others keep only the rights that both had, and the set-gid bit is dropped. A group that the directory above hands down counts as kept.

**Test.** `restored_directories::a_group_gains_nothing_by_taking_the_place_of_one_that_the_user_is_not_in`.

**Cost.** One more read for each copy or directory whose group the user is not in.
