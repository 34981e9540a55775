"""Owed (O12): of two regions that were each promoted, the operator can keep either, by retiring the other.

Instead, in the one that yields, `admin retire-region` fails, and that region never takes a write again.
"""

import os
import shutil
import signal

from rig import Cluster, given, promise, within

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("put", "-", "/file", data=os.urandom(5000))
    c.run("sync", "--contents", region="west"), c.run("sync", "--contents", region="north")
    voters, old = c.nodes(role="meta"), (c.dir / "cluster.toml").read_bytes()
    names = lambda region: [it["name"] for it in voters if it["region"] == region]
    c.dev("cut", "west"), c.dev("cut", "north"), c.kill(*names("east"))
    for region, other in [("west", "north"), ("north", "west")]:
        # Each operator has a cluster file of their own. `dev cut` does not hold for commands, so the other region is paused meanwhile.
        (c.dir / "cluster.toml").write_bytes(old)
        [c.signal(it, signal.SIGSTOP) for it in names(other)]
        c.run(
            "admin",
            "promote",
            region,
            "--lost",
            "east",
            "--lost",
            other,
            "--switched-off",
            "east",
            "--switched-off",
            other,
            "--yes",
            region=region,
        )
        [c.signal(it, signal.SIGCONT) for it in names(other)]
    shutil.copy(c.dir / "cluster.toml", c.root / "north.toml")
    in_north = lambda *words: c.attempt("--cluster", c.root / "north.toml", "--timeout", "10s", *words, region="north")
    c.dev("heal")
    given(within(30, lambda: b"has been promoted too" in in_north("status").stdout), "north does not yield")
    given(within(30, lambda: in_north("touch", "/probe").returncode != 0), "north takes writes")
    c.kill(*names("west"))
    retired = in_north("admin", "retire-region", "west")
    promise(retired.returncode == 0, f"retire-region says {retired.stderr}")
    promise(within(30, lambda: in_north("touch", "/probe").returncode == 0), "north takes no write")
