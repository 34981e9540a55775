"""Owed (F7, F8, P2): once a lost region is in touch with the survivors again it takes no writes, and `admin rejoin` brings it back.

Instead, if the promoted region was away during an earlier `move-primary`, the lost regions never accept the promotion. With the network whole
again, both primaries confirm a create of one name, and `rejoin` refuses for good, saying that the region "has been promoted too".
CONTROL=1 leaves out the move.
"""

import os
import time

from rig import Cluster, given, promise, within

WEST = [f"west-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("put", "-", "/old", data=b"old")
    c.run("sync", region="west")
    c.dev("cut", "west")
    # The relay does not cut off the command itself.
    c.kill(*WEST)
    if os.environ.get("CONTROL") != "1":
        c.run("admin", "move-primary", "north")
    c.start(*WEST)
    promote = lambda: c.attempt(
        "admin",
        "promote",
        "west",
        "--lost",
        "east",
        "--lost",
        "north",
        "--switched-off",
        "east",
        "--switched-off",
        "north",
        "--yes",
        region="west",
    )
    given(within(30, lambda: promote().returncode == 0), "no promotion")
    c.dev("heal")
    time.sleep(15)
    said = {it: c.attempt("status", region=it).stdout.decode() for it in ("west", "north")}
    put = lambda region: (
        c.attempt("put", "-", "/one", "--timeout", "8s", region=region, data=region.encode()).returncode
    )
    codes = {it: put(it) for it in ("west", "north")}
    rejoin = c.attempt("admin", "rejoin", "north", "--export", c.root / "out", "--yes", region="west")
    promise(
        codes["north"] != 0 and rejoin.returncode == 0,
        f"15 s after the cut ended, creates of /one exit with {codes}; rejoin exits with {rejoin.returncode}: {rejoin.stderr}; status: {said}",
    )
