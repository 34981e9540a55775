# 5412: a killed writer with many descriptors left an empty file

**Found by** the review of b8b6e82a.

**How it showed.** A process with 1,100 descriptors opened a file with `O_TRUNC`, moved the descriptor, and was killed. The name held an empty file.

**Cause.** The search for another descriptor stopped at 1,024, and "could not tell" was taken for "none".

**Fix.** It goes on to 65,536. Beyond that the close saves nothing and gives `ESRCH`, as when `/proc` cannot be read.

**Not taken.** To fail every close whose search is inconclusive. A server with 2,000 sockets could then not create an empty file, and neither could `sudo touch` on a user's mount.

**Cost.** Such a close takes time in proportion to the process's descriptors.

**Test.** `5412-killed-writer-with-many-descriptors-leaves-an-empty-file.py`.
