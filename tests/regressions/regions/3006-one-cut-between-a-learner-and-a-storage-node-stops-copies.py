"""Owed (P10, P6b): every saved file is copied to every other region with no command, and one cut link costs no more than a dead node.

The link between one metadata node and one storage node of the west is cut. That replica of the registry calls the storage node silent, and
the maintenance workers that follow it no longer call that node, though they reach it. The leader hears it, and so replaces no disk. Their copies are
never completed, and `sync --contents` fails while the cut lasts.

CONTROL=1 kills the metadata node instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, promise
from wires import cut, wire

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 5, "--shards", 32, "--rtt", 10) as c, ThreadPoolExecutor(8) as pool:
    wire(c, links := [(f"west-meta-{n}", "west-storage-1") for n in (1, 2, 3)])
    c.run("mkdir", *(dirs := [f"/d{n}" for n in range(64)]))
    for n, link in enumerate(links):
        c.kill(link[0]) if CONTROL else cut.add(link)
        time.sleep(4)  # Until the silence is noticed.
        list(pool.map(lambda it: c.run("put", "-", f"{it}/{n}", data=os.urandom(5000)), dirs))
        synced = c.attempt("sync", "--contents", "/", "--timeout", "40s")
        status = " ".join(c.attempt("status").stdout.decode().split())[:200]
        promise(
            synced.returncode == 0,
            f"with the link {link} cut, sync --contents exits with {synced.returncode}; {status}",
        )
        c.start(link[0]) if CONTROL else cut.clear()
        c.run("admin", "wait-healthy")
