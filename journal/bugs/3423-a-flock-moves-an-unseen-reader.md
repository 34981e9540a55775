# 3423: where the mount cannot see descriptors, `flock 9` moves a shell's reader in the middle of a file

**Found by** a developer, who wrote a test for what the fix of [3260](3260-a-flock-moved-a-siblings-reader.md) had left.

**How it shows.** A shell reads a file line by line, and within that loop locks the same file with `flock 9` and rewrites it. If the mount may not look at the shell's descriptors, the loop goes on in the new version at its old offset, as it would on a local disk. It should keep its version.

**Cause.** A reader that has not begun must follow its shell's lock, and one that is in the middle must not. Only its offset tells them apart. The kernel tells a mount nothing of a seek, nor of most reads from cached pages, so the offset can come only from `/proc`.

**Given up.** We left such readers on their version (the commit "Try leaving a shell's reader whose offset cannot be seen"). A shell that ran `exec 3<n 9>>n; flock 9; cat <&3` then read the count from before another's update, under its lock, and would have lost that update. That is worse, and far more common.
To refuse the lock would fail the same scripts whenever two of them contend. To go by the reads that the mount has seen would leave behind a reader that has gone back to the start.

**Test.** `3423-flock-moves-an-unseen-reader-in-the-middle-of-a-file.py`, which is expected to fail. It first checks that the counter is read rightly.
