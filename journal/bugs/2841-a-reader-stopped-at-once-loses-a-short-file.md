# 2841: a reader stopped at once loses a short file

**Found by.** The author of the fix of [1943](1943-a-stopped-reader-lost-its-open-file.md), which leaves it.

**Showed.** A client that is stopped within half a second of opening a file of under 1 MiB, for a retention period, gets `EIO`.

**Cause.** A stopped client's files are pinned by a node to which it has named them, and a short file was named only once it had been open for a while. So was a file of any length that was opened to update, or by a client with over a thousand open files, whose list was too long to send at each open.

**Fix.** Each open by a program, on a mount or in Python, now waits for a node to hear of the file. A client has two lists for that. The long one is sent now and then, as before. The other has only the files that have yet to get into the first, so it stays short. A node takes them for the lists of two clients, and needs no change. A file that is opened to update also keeps its entry from the open. It used to look for that in the history at its first read, by when the history could be gone.

**Options that lost.** Fetching a short file whole at its open would need no node, but takes up to a mebibyte of memory for each open file. It was not built.

**Cost.** Such an open takes one more round trip within the region, unless the file's bytes are in its entry. That holds with `--cache` too. Opens at the same moment share the call. It waits for at most 60 ms, so that a node which hangs does not hold up reads: a client that is stopped while its node is down still has only the retention period, as any stopped client has whose node stays down. That broke M7, and was [3440](3440-a-stopped-reader-whose-node-is-dead-loses-its-file.md), whose fix changed this wait. The command line and the gateway read a short file at once, and say "retry" if it has gone, which P3 allows.

**Test.** `2841-reader-stopped-at-once-loses-a-short-file.py`.
