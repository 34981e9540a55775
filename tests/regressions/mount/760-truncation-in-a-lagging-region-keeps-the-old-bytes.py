#!/usr/bin/env python3
"""Owed (M1, M5): an open with O_TRUNC that begins after another's save has returned replaces that save, from any region.

Instead: outside the primary the open sees the version before, so the close takes the finished save for one that came later. `: > f` returns 0 and
empties nothing, `job > f 2>&1` keeps the old bytes, and `echo new > f` gets an ESTALE that no shell reports. No two calls overlap, and there is no fault.
"""
import subprocess
from rig import Cluster, promise, within

TRIES = 8
WRITERS = {": > $0": b"", "echo new > $0": b"new\n", "sh -c 'echo new >&2' > $0 2>&1": b"new\n"}

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 300) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), {}
    for number, (line, due) in enumerate(list(WRITERS.items()) * TRIES):
        c.run("put", "-", f"/{number}", data=b"first\n"), c.run("sync", region="west")
        subprocess.run(["sh", "-c", "echo second >> $0", east / str(number)], check=True)
        code = subprocess.run(["sh", "-c", line, west / str(number)]).returncode
        if not within(5 * (line not in wrong), lambda: c.run("cat", f"/{number}") == due):
            wrong.setdefault(line, []).append((code, c.run("cat", f"/{number}")))
    promise(not wrong, "; ".join(f"`{line}` left {ends[0][1]} with exit {ends[0][0]}, {len(ends)} times of {TRIES}" for line, ends in wrong.items()))
    print("ok")
