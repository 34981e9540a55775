# 3105: a bind-mounted file serves one version or draft at a time

**Found by** the author of the fix of [1920](1920-bind-mounted-file.md), which leaves it.

**How it shows.** Through a bind mount of one file, an open to write gives `ESTALE` while a reader has the bound inode open. While a writer has it open, so does any open that may not share that writer's draft. And so does an open to read while an older version is open there.

**Cause.** Every such open comes to one kernel inode, which has one length and one set of pages.

`stat` has the same limit. While the file is open there, it can take half a second to show a rewrite, and shows what is open if the mount cannot see paths ([3262](3262-stat-of-a-bound-file-shows-a-length-that-it-does-not-have.md)).

**Given up.** We lent the inode to a writer beside its readers (the commit "Try lending a bound inode to a writer beside its readers"), and this bug's script passed. But beside an appender the reader's `fstat` showed the unsaved length. After a truncating open its `read` and `sendfile` gave 4 of its version's 10 bytes, with no error.
The kernel changes the inode's length by itself at such an open and at each write, and answers reads from its pages without asking. No reply of a mount can keep two uses of one inode apart, and no reply can lead a bind mount to another inode. So the error stays, as the lesser harm. A bind mount of the directory has no such limit.

**Test.** `3105-bind-mounted-file-takes-no-writer-beside-a-reader.py`, which is expected to fail.
