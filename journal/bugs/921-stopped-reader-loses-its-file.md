# 921: a reader whose client is stopped for a retention period can lose its file

What is left of this is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**Showed.** By trying the limit of [616](616-read-told-no-such-file.md)'s fix against M7, with a retention of 2 s. The mount was stopped, and the open file was removed and purged. `read` then gave `EIO`.

**Cause.** An open file is kept by a pin that must be renewed. One that is not renewed lapses after the retention period, since its client may be dead.

**Mostly fixed** by [922](922-stopped-client-lost-its-open-files.md): a node renews the pins of a client that is stopped or cut off.

**What is left.** The node knows only what the client has told it, and only in memory. So a file is still lost if its client is away for a retention period, and besides: it went within half a second of the open,
or the node restarts or is itself cut off from the primary meanwhile, or the file is not among the client's oldest 65,536. A node that dies without closing its connections is noticed within a minute, and a retention that is shortened in that minute has the same effect.

To close the first gap and the second, every open would have to wait for a logged pin. A region that is cut off can log nothing, and must go on opening files (P5). And after its restart a node cannot tell a stopped client from one that was killed meanwhile,
so it would have to keep the room of both, against H5. A list on two nodes would narrow the second gap, but takes a second connection from each client, and a node has room for 18,000.

**Test.** `1943-stopped-reader-loses-its-file.py` stops the mount right after the open. `a_stopped_client_whose_node_restarts_loses_a_removed_file_with_an_error` requires what does happen. The audit tags it `eio-after-retention-of-a-stopped-mount`.
