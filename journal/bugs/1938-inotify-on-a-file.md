# inotify on a file never fires

**Found by** the review of f470ff93. **No fix exists** while writers have inodes of their own.

**Proof.** A watch is on a kernel inode, and the kernel raises events on the inode that a call goes through. A writer gets another inode than the saved version's, so that readers keep their bytes and length.
The kernel does not tell a mount of a watch, so the mount cannot refuse one either, and no FUSE notification raises `IN_MODIFY` or `IN_CLOSE_WRITE`. Writing through the watched inode would give up rules 7 and 8.

**Test.** `1938-inotify-on-a-file-never-fires.py`, which is expected to fail. A watch on the directory works.
