# 3033: the second restore from a removed directory was refused

**Found by.** A tester of the clients and connectors. It was a regression of 2900.

**Showed.** In `restore d/a d/b`, where `d` had been a colleague's, the second file got "not permitted". So it did for root.

**Cause.** The first restore made `d` again as its user's own. The second demanded the removed directory's owner and group.

**Fix.** The directory that is there must only let in nobody new: its owner must be the restoring user, root, the file's owner, or someone who had every right to the old one. The strict rule still holds if the restore would replace another user's file. A remade prefix also gets a mark that fits its new owner, so that it is pruned as before.

**Options that lost.** Recording which directory was made for which would be exact, but only an owner may leave such a record. It was not built.

**Cost.** One more read for each such directory.

**Test.** `3033-second-restore-from-a-removed-directory-is-not-permitted.py`.
