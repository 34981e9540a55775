"""Owed (E9, E8): a write that has certainly changed nothing ends as refused or "retry", and not as unknown.

`ln` in the west finds that its source, a log in the east, has grown. So it pauses the log's writers, and would try again, but its
timeout is over. It has made no link and has no request under way, yet it says "only partly done" and exits with 74.

CONTROL=1 lets nobody append.
"""

import os
import threading
from datetime import timedelta

from rig import Cluster, given, promise
from tidewater._native import Client


def append():
    client = Client(str(c.dir / "cluster.toml"), "east", timedelta(seconds=30), None, None)
    while not os.environ.get("CONTROL") and not stop.wait(0.1):
        writer = client.append("/log")
        writer.write(b"x")
        writer.save()


with Cluster("--regions", 2, "--storage-nodes", 4, "--rtt", 600) as c:
    c.run("put", "-", "/log", data=b"x")
    c.run("sync", region="west")
    stop = threading.Event()
    appender = threading.Thread(target=append, daemon=True)
    appender.start()
    for ms in [*range(1000, 5000, 200), 15_000, 60_000]:
        done = c.attempt("ln", "--timeout", f"{ms}ms", "/log", f"/link-{ms}", region="west")
        said = done.stderr.decode().strip()
        print(f"{ms} ms: exit {done.returncode}: {said}")
        is_linked = c.attempt("stat", f"/link-{ms}").returncode == 0
        promise(is_linked or "partly done" not in said, "ln has changed nothing, and says that it is partly done")
        if done.returncode == 0:
            break
    given(done.returncode == 0, "no timeout was long enough")
    stop.set()
    appender.join()
    print("the promise holds")
