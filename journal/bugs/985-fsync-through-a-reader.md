# 985: `fsync` through a descriptor that only reads saved nothing

**Showed.** Among 104 variants of closing and syncing, in C, Go, Java, Node and Perl. A process opened a file to read, wrote to it through another descriptor, synced the first and was killed.

**Cause.** That descriptor is of a saved version, which has nothing to save.

**Fix.** Such an `fsync` saves the drafts of that file which its caller can see.

**Test.** `985-fsync-through-a-reader-saves-nothing.py`.

**Cost.** None.
