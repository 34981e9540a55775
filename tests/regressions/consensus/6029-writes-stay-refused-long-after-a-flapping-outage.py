"""Owed (P6c, Q1; promises.md: a write is refused "since the primary is unreachable"): once the primary serves again, so do its clients.

Instead, after its metadata nodes have stalled a few times in a row, a client that wrote meanwhile has every write refused with "the
node has not caught up", for about as long again as the outage lasted. A new client is served at once. CONTROL=1 starts the writers
after the outage.
"""

import contextlib
import os
import signal
import threading
import time

import fsspec
from rig import Cluster, promise, within

CLIENTS, THREADS = 6, 4

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/d")
    voters = [it["pid"] for it in c.nodes() if "meta" in it["name"]]
    # Each timeout makes a client of its own.
    clients = [
        fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), timeout=5 + n / 10) for n in range(CLIENTS)
    ]
    last_success, may_write = [0.0] * CLIENTS, threading.Event()

    def write(n):
        while may_write.wait():
            with contextlib.suppress(OSError):
                clients[n].chmod("/d", 0o755)
                last_success[n] = time.monotonic()
            time.sleep(0.01)

    for n, fs in enumerate(clients):
        fs.chmod("/d", 0o755)
        for _ in range(THREADS):
            threading.Thread(target=write, args=[n], daemon=True).start()
    if os.environ.get("CONTROL") != "1":
        may_write.set()
    time.sleep(2)
    for stall in 40, 15, 15:
        for pid in voters:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(stall)
        for pid in voters:
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.4)
    c.run("mkdir", "/by-a-new-client")
    may_write.set()
    back = time.monotonic()
    within(20, lambda: min(last_success) > back)
    may_write.clear()
    refused = sum(it < back for it in last_success)
    promise(not refused, f"20 s after a new client has written, {refused} of {CLIENTS} older ones still cannot")
    print("held")
