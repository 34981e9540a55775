# 3581: a writer that outlasts the retention cannot make its pruned prefix again

**Found by** a tester of the fix of [3347](3347-a-save-remade-a-private-directory-in-the-open.md), which caused it.

**Shows.** Python has a file open under an S3 prefix. A neighbour's delete prunes that prefix, a put makes it again, the retention passes, and it is pruned once more. The close raises `FileNotFoundError`, and the file is not saved. By default that takes a file which is open for over a day.

**Cause.** The save makes a directory again only if the one that was there at the open was only implied. After the retention that is not known, and it may have been private.

**Open, and nothing was built.** To take "not known" for "implied" would bring back the leak of 3347, which is worse than this error. The writer could remember at its open that its directories were only implied, at the price of a read for each of them.

**Test.** `3581-slow-writer-loses-its-file-to-a-pruned-prefix.py` is expected to fail.
