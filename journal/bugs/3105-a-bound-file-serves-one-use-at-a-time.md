# 3105: a bind-mounted file serves one version or draft at a time

**Found by** the author of the fix of [1920](1920-bind-mounted-file.md), which leaves it.

**How it shows.** Through a bind mount of one file, an open to write gives `ESTALE` while a reader has the bound inode open. While a writer has it open, so does any open that may not share that writer's draft. And so does an open to read while an older version is open there.

**Cause.** Every such open comes to one kernel inode, which has one length and one set of pages.

`stat` was wrong too. While the file was open there, it could take half a second to show a rewrite, and showed what was open if the mount could not see paths ([3262](3262-stat-of-a-bound-file-shows-a-length-that-it-does-not-have.md)).

**The open's error is a limit.** We lent the inode to a writer beside its readers (the commit "Try lending a bound inode to a writer beside its readers"), and this bug's script passed. But beside an appender the reader's `fstat` showed the unsaved length. After a truncating open its `read` and `sendfile` gave 4 of its version's 10 bytes, with no error.
The kernel changes the inode's length by itself at such an open and at each write, and answers reads from its pages without asking. No reply of a mount can keep two uses of one inode apart, and no reply can lead a bind mount to another inode. So the error stays, as the lesser harm. A bind mount of the directory has no such limit.

**Fix of `stat`.** The kernel sends the same request for `fstat`, and the mount used to take it for one whenever the file was open. It now looks at the caller's system call each time, and asks the cluster if that has a path and the file is bound.
If it cannot see the call, and the bound file has been rewritten, either length could be wrong, so it gives `ESTALE`.

**Cost.** Each `fstat` of an open file reads the caller's system call from `/proc`, or its table of mounts if the call cannot be seen. The thread that takes the request reads the call itself: see [mount-default-speed.md](../mount-default-speed.md).

**What remains.** Of a caller outside the mount's pid namespace not even the mounts can be seen. To refuse there would fail each `fstat` of any rewritten file, bound or not, so its `stat` of a bound file still shows what is open.

**Test.** `3105-bind-mounted-file-shows-an-old-length.py`, which also demands the open's refusal.
