#!/usr/bin/env python3
"""Owed (M5): each appended line is in the file at most once, whoever truncates it meanwhile.

Instead: `job > f 2>&1` copies the lines that others have appended since its open, to save them after its own. If they keep getting in first it gives
up and appends, with those copies.
"""
import itertools, subprocess, threading
from collections import Counter
from rig import Cluster, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as c:
    east, west, stop = c.mount("east"), c.mount("west"), threading.Event()
    c.run("put", "-", "/log", data=b"old\n"), c.run("sync", region="west")

    def append(job):
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            with open(east / "log", "a") as log:
                log.write(f"{job}-{number}\n")

    jobs = [threading.Thread(target=append, args=(job,), daemon=True) for job in range(2)]
    [job.start() for job in jobs]
    subprocess.run(["sh", "-c", "sh -c 'echo new >&2' > $0 2>&1", west / "log"], check=True)
    stop.set(), [job.join() for job in jobs]
    promise(within(60, lambda: b"new" in c.run("cat", "/log")), "the truncating job's line is missing")
    lines = Counter(c.run("cat", "/log").split())
    promise(max(lines.values(), default=1) == 1, f"{lines.total() - len(lines)} of {len(lines)} lines are there twice")
    print("ok")
