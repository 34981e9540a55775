# 3423: where the mount cannot see descriptors, `flock 9` moves a shell's reader in the middle of a file

**Found by** a developer, who wrote a test for what the fix of [3260](3260-a-flock-moved-a-siblings-reader.md) had left.

**How it showed.** A shell reads a file line by line, and within that loop locks the same file with `flock 9` and rewrites it. If the mount may not look at the shell's descriptors, the loop goes on in the new version at its old offset, as it would on a local disk. It should keep its version.

**Cause.** A reader that has not begun must follow its shell's lock, and one that is in the middle must not. Only its offset tells them apart. The kernel tells a mount nothing of a seek, nor of most reads from cached pages, so the offset can come only from `/proc`.

**Options that lost.** We left such readers on their version (the commit "Try leaving a shell's reader whose offset cannot be seen"). A shell that ran `exec 3<n 9>>n; flock 9; cat <&3` then read the count from before another's update, under its lock, and would have lost that update. That is worse, and far more common.
To go by the reads that the mount has seen would leave behind a reader that has gone back to the start.

**Fix.** The two cases look the same, so the lock is refused, with the `EBADF` that tells a caller to open the file again. If nobody on the mount has read the old version, no reader can be in the middle of it, and the grant goes on.
The refusal is rare, since a mount that serves other users now [demands the right to see them](4220-a-shared-mount-served-callers-that-it-could-not-see.md).

Two bugs of the same kind ended with it:

- **4003's zeros.** After a grant that shortens a file, the mount lowers the kernel's length through the caller's descriptor ([1911](1911-append-by-an-old-length.md)). Where it saw none, `RWF_APPEND` wrote at the old end, and zeros were saved. That grant is now refused before anything moves. To refuse only the write would have left `tell()` wrong.
- **4223.** All callers outside the mount's pid namespace are process 0, so one's lock moved the readers of all. Such a reader may be the locker's or a stranger's, so that lock is refused too.

**Cost.** Unseen shells that contend for a file, and open it to read before they lock it, must retry.

**Tests.** `3423-flock-moves-an-unseen-reader-in-the-middle-of-a-file.py`, `4003-untraced-append-under-a-lock-saves-zeros.py` and `4223-lock-from-outside-the-pid-namespace-moves-a-strangers-reader.py`.
