# Three costs of the default mount

The default mount keeps no name, so a `stat` at depth 6 is seven requests from the kernel and one to the cluster. That is the limit while it stays exact. Three costs came on top of it.

| Cost | How we knew | Change |
|---|---|---|
| The caller's groups were read at each name of a path | strace showed `status` read once for each lookup. A check for hidden callers had been put ahead of the trail, which carries the groups | A lookup first resumes its trail, and reads the groups only if there is none |
| A cold open waited for nodes to hear of the open file ([2841](bugs/2841-a-reader-stopped-at-once-loses-a-short-file.md)), and only then fetched its first bytes | Reading the code | Both go at once. A file of up to 64 KiB is fetched whole by its open, so that open waits for no node: no purge can take bytes that are in memory |
| An `fstat` took 114 to 179 µs, where ec2acdd3 took 44 to 77 | [cost-of-the-fixes.md](cost-of-the-fixes.md) | See below |

**The `fstat`.** Since [3105](bugs/3105-a-bound-file-serves-one-use-at-a-time.md) it reads the caller's system call, to tell itself from a `stat` through a bind mount. We had blamed `/proc`. The cost was the hand-over:
a caller's memory can stall, so the read went to a pool of threads and came back through the runtime, which is three wake-ups. Lookups already avoid that by a lookout, which lets the request's own thread read. `fstat` now uses it too.

## Not built

**Returning from an open once its list is in the sockets.** That was proposed while one node held the list. Since [3440](bugs/3440-a-stopped-reader-whose-node-is-dead-loses-its-file.md) a majority must, and a socket to a node that has just died takes the bytes as well as any.
The list would then rest on one node with no word to the client. So an open of a file whose pages the kernel has still waits for one trip within the region.
