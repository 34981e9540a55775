"""Owed (P6b: with a majority of each replica set running, every region reads and writes with no operator).

One metadata node of the primary loses its links to the other replica set, and keeps those within its own. If it leads the coordinator it
stays leader. Every move that touches the other set then times out, and leaves an intent that stops listings on its own set. That also stops
the west's tide mark, and so all of its writes. It lasts as long as the cut. Each node of the coordinator's set is cut in turn.

CONTROL=1 kills that node instead.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise
from wires import cut, wire

CONTROL = os.environ.get("CONTROL") == "1"

flags = "--regions", 2, "--meta-nodes", 6, "--storage-nodes", 3, "--shards", 8, "--rtt", 10
with Cluster(*flags) as c, ThreadPoolExecutor(12) as pool:
    names = [it["name"] for it in c.nodes(role="meta", region="east")]
    others = names[3 : 3 + int(os.environ.get("LINKS", 3))]
    wire(c, [(one, other) for one in names[:3] for other in others])
    c.run("mkdir", *(dirs := [f"/d{n}" for n in range(12)]))
    for name in names[:3]:
        c.run("touch", *(f"{it}/{name}" for it in dirs))
        c.kill(name) if CONTROL else cut.update((name, other) for other in others)
        move = lambda n: c.attempt("mv", f"{dirs[n]}/{name}", f"{dirs[n - 1]}/{name}.moved").returncode
        if any(moves := list(pool.map(move, range(12)))):
            listings = list(pool.map(lambda it: c.attempt("ls", it, "--timeout", "15s").returncode, dirs))
            west = c.attempt("touch", "/from-west", "--timeout", "15s", region="west").returncode
            given(any(listings) or west, f"moves ended with {moves}, but the cluster serves again")
            promise(
                False,
                f"with {name} cut from {others}: mv {moves}, then ls {listings}, then a write from the west {west}",
            )
        c.start(name) if CONTROL else cut.clear()
        c.run("admin", "wait-healthy")
