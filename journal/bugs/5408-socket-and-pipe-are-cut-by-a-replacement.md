# 5408: a replacement cut a socket and a pipe

**Found by** the review of b8b6e82a.

**How it showed.** `connect` gave `ECONNREFUSED` while the server listened, and a pipe had no reader.

**Cause.** Both live in the kernel's inode, and the new mount has other inodes. No message could mend that.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two. A bound socket and an open pipe keep a mount busy.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5.

**Test.** `5408-socket-and-pipe-are-cut-by-a-replacement.py`.
