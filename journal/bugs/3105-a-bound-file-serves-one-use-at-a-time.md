# 3105: a bind-mounted file serves one version or draft at a time

**Found by** the author of the fix of [1920](1920-bind-mounted-file.md), which leaves it.

**How it shows.** Through a bind mount of one file, an open to write gives `ESTALE` while a reader has the bound inode open. While a writer has it open, so does any open that may not share that writer's draft. And so does an open to read while an older version is open there.

**Cause.** Every such open comes to one kernel inode, which has one length and one set of pages.

**Open, and nothing was built.** To admit those opens would let the kernel empty or resize the inode under a reader, or show unsaved pages to a stranger. The error is the lesser harm. A bind mount of the directory has no such limit.

**Test.** `bind-mounted-file-takes-no-writer-beside-a-reader.py`, which is expected to fail.
