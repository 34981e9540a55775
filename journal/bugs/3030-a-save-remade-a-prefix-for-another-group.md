# 3030: a save made a pruned prefix again for another group

**Found by.** A tester of the clients and connectors. It was a regression of 2550.

**Showed.** A team's prefix of mode 770 was pruned while a member wrote a file there by Python. His close made it again with his own primary group, so strangers could read the file and the team could not.

**Cause.** Only the old directory's mode was kept.

**Fix.** The directory gets its old group if the writer is in that, and its old owner if the writer is root. Until then, and for good if it cannot have the group, its group and others have only the rights that both had.

**Options that lost.** Setting the group in the step that makes the directory needs a new form of request. It was not built.

**Cost.** Two more writes, if the group or owner differs. A writer that dies in between leaves an empty directory that is not pruned.

**Test.** `3030-save-remakes-a-pruned-prefix-for-another-group.py`.
