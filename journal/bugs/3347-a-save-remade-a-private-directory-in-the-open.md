# 3347: a save made a private directory again in the open

**Found by** a tester of the clients and connectors. It was a gap in the fix of 3031.

**Showed.** A prefix was pruned, and a user made a directory of mode 700 at its path and opened a file there. Root moved the directory out of her reach. Her close made the old prefix again, with mode 755, and a stranger read the file.

**Cause.** A save makes a missing directory again only if the one that it was begun in was an implied prefix. The look at that time was refused, since the past is closed by what is closed now, and any refusal was taken for "nothing was there".

**Fix.** Only "not found" means that.

**Cost.** A writer whose prefix is pruned gets "not found" if it has outlasted the retention period.

**Test.** `3347-save-remakes-a-locked-away-private-directory-in-the-open.py`.
