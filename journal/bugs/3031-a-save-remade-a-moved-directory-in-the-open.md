# 3031: a save made a moved private directory again, open to all

**Found by.** A tester of the clients and connectors. It was a regression of 2550.

**Showed.** A directory of mode 700 was moved while Python wrote a file in it. The close made its path again with mode 755, and saved the file there.

**Cause.** The save went by the last directory that had been *removed* from the path, which was a prefix that had been pruned long before. A directory that is moved away is not among those.

**Fix.** The save also looks at what the path led to when the file was begun. That directory must have been removed, and like the last one it must have been only implied and have had no quota. The last removal must not be over 30 s older than the file, which allows for a region's lag. Otherwise the save says "not found".

**Options that lost.** The first attempt took the birth of the file's id for its beginning. That passed on a busy machine and failed on an idle one, since a client's reckoning of the time can lie before a directory that it has just made. Going by the id of the directory that the writer found would be exact, but that id may come from a cache that nobody has checked. It was not built.

**Cost.** A few more reads. An explicit `rm -r` of an implied directory still cannot be told from a pruning, so a save that was under way makes it again, as an S3 put would.

**Test.** `3031-save-remakes-a-moved-private-directory-in-the-open.py`.
