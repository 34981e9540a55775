"""X7, O12: nodes that miss `admin revoke` "will hear of it when they are back".

Instead, a lost region that comes back in reach without a restart goes on showing its tree to the revoked credential.
"""

from rig import Cluster, given, promise, within

EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("issue", c.dir, "host", stolen := c.root / "stolen.toml")
    code = lambda region: c.attempt("--cluster", stolen, "ls", "/", "--timeout", "5s", region=region).returncode
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.run("admin", "revoke", stolen, region="west")
    # A node that starts asks the others, so these start in a cut.
    c.dev("cut", "east")
    c.start(*EAST)
    given(within(30, lambda: code("east") == 0), "east does not serve it")
    c.dev("heal")
    promise(within(30, lambda: code("east") == 2), f"30 s after the cut, `ls` in east exits with {code('east')}")
