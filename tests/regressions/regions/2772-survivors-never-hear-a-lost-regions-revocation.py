"""Owed (X7, O12): `admin revoke` says that the nodes which did not answer "will hear of it when they are back".

Instead, after a promotion the survivors go on serving the credential, though the lost region that knows of its revocation is up and in reach.
CONTROL=1 leaves out the promotion.
"""

import os

from rig import Cluster, given, promise, within

EAST, WEST = ([f"{it}-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)] for it in ("east", "west"))

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("issue", c.dir, "host", stolen := c.root / "stolen.toml")
    code = lambda region: c.attempt("--cluster", stolen, "ls", "/", "--timeout", "5s", region=region).returncode
    c.kill(*WEST)
    c.run("admin", "revoke", stolen, "--timeout", "5s")
    c.kill(*EAST)
    c.start(*WEST)
    if os.environ.get("CONTROL") != "1":
        c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*EAST)
    given(within(20, lambda: code("east") == 2), "east serves it")
    promise(within(30, lambda: code("west") == 2), f"30 s after east is back, `ls` in west exits with {code('west')}")
