#!/usr/bin/env python3
"""Owed (M5): `: > log` takes away what the log held, however busy it is.

Instead: the truncation must keep what others have appended since its open, and is refused if they append again while it copies that. Beside
appenders that never pause it gives up, with an ESTALE that no shell reports.
"""
import subprocess, threading
from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 150) as c:
    east, west, stop = c.mount("east"), c.mount("west", "--timeout", "10s"), threading.Event()
    c.run("put", "-", "/log", data=b"old\n"), c.run("sync", region="west")

    def append():
        while not stop.is_set():
            with open(east / "log", "a") as log:
                log.write("line\n")

    (job := threading.Thread(target=append, daemon=True)).start()
    subprocess.run(["sh", "-c", ": > $0", west / "log"], check=True)
    stop.set(), job.join()
    promise(b"old" not in c.run("cat", "/log"), "`: > log` exited with 0, and the old bytes are still there")
    print("ok")
