"""Owed (P10, P6b, T1): every saved file is copied to every other region with no command, and a node that is cut off costs no more
than a dead one.

One storage node of the west loses its links to the other storage nodes there, and keeps those to the metadata nodes.
`sync --contents` failed for as long as that lasted, and `status` said OK.

CONTROL=1 kills the node instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, promise
from wires import cut, wire

with Cluster("--regions", 2, "--storage-nodes", 5, "--shards", 32, "--rtt", 10) as c, ThreadPoolExecutor(8) as pool:
    wire(c, links := [("west-storage-1", f"west-storage-{n}") for n in (2, 3, 4, 5)])
    c.run("mkdir", *(dirs := [f"/d{n}" for n in range(48)]))
    c.kill("west-storage-1") if os.environ.get("CONTROL") == "1" else cut.update(links)
    time.sleep(4)  # Until the silence is noticed.
    list(pool.map(lambda it: c.run("put", "-", f"{it}/f", data=os.urandom(5000)), dirs))
    synced = c.attempt("sync", "--contents", "/", "--timeout", "50s")
    status = " ".join(c.attempt("status").stdout.decode().split())[:200]
    promise(synced.returncode == 0, f"sync --contents exits with {synced.returncode}; {status}")
    print("held")
