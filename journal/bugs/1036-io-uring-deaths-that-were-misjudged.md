# 1036: deaths that were misjudged with a direct descriptor of an `io_uring`

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** On a kernel that names no thread in a `RELEASE`, such as Linux 6.18, the fix of [703](703-killed-io-uring-writer.md) still saved a killed writer's file in three cases:

- It had created the file and not yet written: `killed-io-uring-creator-leaves-an-empty-file.py`.
- The mount was not root's: `killed-io-uring-writer-is-saved-by-a-users-mount.py`.
- A living process had closed another open of the file: `killed-io-uring-writer-is-saved-for-a-close-that-saved-nothing.py`.

**Cause.** The mount asked fanotify who had dropped the file. That needs an inode, which the kernel makes only after the answer to `CREATE`. It names the closer only to root, and does not say which open was closed.

**Fix.** That of [1090](1090-closed-direct-descriptor-was-given-up.md), which looks into the ring's table and needs no fanotify. A mark on the directory was not built: it would have spread 1090 to more files.
A process that has changed a file through a ring now also saves it by closing another direct descriptor of it, as it does with a plain one.

**Test.** The scripts.

**Not covered.** A mount that may not trace the writer: [1092](1092-rings-that-the-mount-cannot-follow.md).
