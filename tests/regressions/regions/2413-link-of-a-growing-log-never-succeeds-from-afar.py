"""Q2: load alone gets no write refused or left unknown, and a busy primary is never taken for a cut.

A program in the primary region appends a line to a log about 30 times a second. In west, 60 ms away, `link` of that log tries for its
whole timeout, and fails as if the primary were unreachable. No fault is needed, and the cluster is all but idle.

CONTROL=1 appends once a second.
"""

import contextlib
import os
import threading
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east, west, failures = c.mount("east"), c.mount("west"), []

    def append(log, stop):
        while not stop.wait(1 if os.environ.get("CONTROL") else 0.02):
            with contextlib.suppress(PermissionError), open(log, "a") as file:
                file.write("a line\n")

    for n in range(3):
        (east / f"log{n}").write_text("a line\n")
        c.run("sync", region="west")
        stop = threading.Event()
        appender = threading.Thread(target=append, args=[east / f"log{n}", stop])
        appender.start()
        time.sleep(0.3)
        began = time.monotonic()
        try:
            os.link(west / f"log{n}", west / f"kept{n}")
        except OSError as error:
            failures.append(f"link gave '{error.strerror}' after {time.monotonic() - began:.0f} s")
        stop.set()
        appender.join()
        promise(not failures, "".join(failures))
