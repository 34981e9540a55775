# 4007: another user's close failed on a private mount

**Showed.** On a user's mount, `sudo tee > file` failed with `EACCES` at its close, though the file was saved.

**Cause.** `fuser` 0.21 filters requests by their user on a mount that only its owner may enter. It let reads and writes on an open file through, and not the flush.

**Fix.** `fuser` 0.23, which lets through every request on an open file. It also sends the notification that prunes inodes, which the mount used to build by hand, and gives a mount by root the type `fuse.tidewater`.

**The trap.** Since 0.22 `fuser` asks for `FUSE_ASYNC_DIO` by default. The pieces of one large write would then come at once and in any order, and an append would be scrambled. The mount takes that capability back.

**Test.** `4007-close-by-another-user-fails-on-a-private-mount.py`.
