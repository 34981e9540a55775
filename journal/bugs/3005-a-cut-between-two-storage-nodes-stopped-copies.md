# 3005: one cut link between two storage nodes stopped copies

**Found by** a tester of the core.

**Showed.** With two storage nodes of the west cut from each other alone, `sync --contents` failed for as long as the cut lasted. The death of either node was ridden out.

**Cause.** Each span is brought into a region by one node, its courier. A courier that could not reach one of the span's local disks answered "missing", and after that answer no other node is asked.

**Fix.** It answers "out of reach" if the registry hears that disk's node and it cannot connect there itself. The next courier is then asked, as it already was for a route abroad.

**Options that lost.** We first went by a connection that had been silent for 5 s, in "Keep copying past a cut link, a waiting erasure and versions that copies keep". The script still failed, probably since such a connection hangs up a second later, and then waits for nothing.
Counting every call that timed out was not built. A hung disk on a live node times out for everybody, so each span would have been passed through all the region's nodes.

**Cost.** A node that the registry hears and no peer reaches still has each of its spans offered to every courier.

**Test.** `3005-one-cut-between-two-storage-nodes-stops-copies.py`.
