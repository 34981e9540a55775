# 1943: a stopped reader lost its open file

**Found by** the review of f470ff93.

**Showed.** A reader was stopped for longer than the retention period, and its file was removed. If that was just after the open, or if its node restarted meanwhile, `read` gave `EIO`.

**Cause.** A client named a file to a node only once it had been open for 250 ms, and the node kept that list in memory. See [921](921-stopped-reader-loses-its-file.md).

**Fix.**
- A node stores each list that has stood for 400 ms, and its next process goes on pinning it.
- Lists have serials, and a client that turns to another node takes a higher one. The new process asks its region for those, and drops the lists of the clients that have moved on. Without that, every job that ended while a node was down would keep its room.
- The open of a file of 1 MiB or more waits up to 60 ms for a node to take the list.

**Options that lost.** Storing only at a planned restart does nothing for a crash. Naming every file at its open would add two requests to each read of a small file. Neither was built.

**Cost.** Storing needs format level 1 and a client of this release. A client that ends while no node of its region can hear it, or while it is stopped after such a restart, keeps its files and its instant until `region_grace`, as one without power does. The open of a long file takes one more round trip.

**Left.** As 2841, with `2841-reader-stopped-at-once-loses-a-short-file.py`: a file under 1 MiB whose client is stopped within half a second of the open, or any whose node also dies within a second. A region that is away beyond `region_grace` still loses what only the primary had. An open file then gives `EIO`, since `read` can say neither "retry" nor wait for bytes that are gone, so the fault runner goes on excusing just that.

**Tests.** `a_stopped_client_whose_node_restarts_keeps_a_removed_file` and the two after it; `1943-stopped-reader-loses-its-file.py`.
