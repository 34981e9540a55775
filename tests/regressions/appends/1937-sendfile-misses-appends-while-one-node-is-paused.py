"""Owed (M23, P6): a reader sees appends within a second, by `sendfile` too. One paused metadata node of three is no outage.

Instead a mount whose long poll waits at that node does not turn to another, so `sendfile` gives a false end for up to 6 s, if the file has long been quiet.
"""

import os
import signal
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("put", "-", "/log", data=b"a")
    writer = c.mount()
    # Each mount picks its node at random.
    readers = [os.open(c.mount() / "log", os.O_RDONLY) for _ in range(9)]
    time.sleep(100)
    if os.environ.get("CONTROL") != "1":
        c.signal("east-meta-1", signal.SIGSTOP)
    time.sleep(0.2)
    with open(writer / "log", "ab") as log:
        log.write(b"b")
    time.sleep(1.5)
    pipe = os.pipe()[1]
    late = sum(os.sendfile(pipe, reader, 1, 1) == 0 for reader in readers)
    promise(not late, f"1.5 s after the append, {late} of {len(readers)} readers are still at the old end")
