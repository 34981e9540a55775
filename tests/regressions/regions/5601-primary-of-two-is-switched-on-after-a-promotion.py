"""Owed (P1, F5): an old primary that returns confirms no write once its successor has been promoted.

The primary of two regions is switched off, and the other is promoted. The old one is then switched on while the link is cut. Its own
storage nodes know nothing of the promotion, so it must not go by them.
"""

import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--shards", 4, "--storage-nodes", 3, "--rtt", 10) as c:
    c.run("put", "-", "/before", data=b"saved"), c.run("sync", "--contents", region="west")
    east = [node["name"] for node in c.nodes(region="east")]
    c.kill(*east)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west")
    c.run("put", "-", "/in-the-west", data=b"saved", region="west")
    c.dev("cut", "west")
    c.start(*east)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        put = c.attempt("--timeout", "5s", "put", "-", "/in-the-east", data=b"doomed")
        promise(put.returncode != 0, "the old primary has confirmed a write")
        time.sleep(0.5)
