"""Owed (P1, F3, F5): if most regions survive, "the old primary has stopped before the new one begins", unless a `go-alone` is in force.
A command that exits with 1 has said no.

Instead, `go-alone` tells every node that answers before it counts them. One voter of three keeps the word that was refused, and hands it to the
others when they start. An operator who is refused, and so promotes another region, has two primaries. CONTROL=1 does not try `go-alone`.
"""

import os
import socket

from rig import Cluster, given, promise, within

MOST = ["east-meta-1", "east-meta-2"]

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/d"), c.run("sync", region="west")
    c.dev("cut", "east")
    c.kill(*MOST)
    if not os.environ.get("CONTROL"):
        given(c.attempt("admin", "go-alone").returncode == 1, "`go-alone` was not refused")
    # `dev cut` does not part `promote` from the east, so its routes lead to a port that takes no calls.
    nowhere = socket.socket()
    nowhere.bind(("127.0.0.1", 0))
    in_the_west = c.dir / "in-the-west.toml"
    east = [it["address"] for it in c.nodes() if it["name"].startswith("east")]
    routes = "".join(f'"{address}" = "127.0.0.1:{nowhere.getsockname()[1]}"\n' for address in east)
    in_the_west.write_text(f"{(c.dir / 'cluster.toml').read_text()}\n[routes]\n{routes}")
    command = "--cluster", in_the_west, "admin", "promote", "west", "--lost", "east", "--yes"
    promote = lambda: c.attempt(*command, region="west").returncode == 0
    given(within(60, promote), "no promotion")
    c.run("mkdir", "/west-is-the-primary", region="west")

    c.start(*MOST)
    put = c.attempt("put", "--timeout", "15s", "-", "/d/result", data=b"42")
    promise(
        put.returncode != 0, "the west is the primary, and the east has confirmed a put that the west will never have"
    )
