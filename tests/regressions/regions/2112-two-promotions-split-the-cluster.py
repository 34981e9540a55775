"""Owed (F2, P2): two changes of the primary that race agree on the outcome, and all creates fit one order.

Instead two regions of three that are cut off can each be promoted. After the cut both stay the primary, and each confirms a create of the same name.
"""

import os
import shutil
import signal
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/d"), c.run("sync", region="west"), c.run("sync", region="north")
    voters, old = c.nodes(role="meta"), (c.dir / "cluster.toml").read_bytes()
    (
        c.dev("cut", "west"),
        c.dev("cut", "north"),
        c.kill(*[it["name"] for it in voters if it["region"] == "east"]),
        time.sleep(8),
    )
    for region, other in [("west", "north"), ("north", "west")]:
        # Each operator has a cluster file of their own. `dev cut` does not hold for commands, so the other region is paused meanwhile.
        (c.dir / "cluster.toml").write_bytes(old)
        [os.kill(it["pid"], signal.SIGSTOP) for it in voters if it["region"] == other]
        if region == "west" or not CONTROL:
            c.attempt(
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
        [os.kill(it["pid"], signal.SIGCONT) for it in voters if it["region"] == other]
        shutil.copy(c.dir / "cluster.toml", c.root / f"{region}.toml")
    c.dev("heal"), time.sleep(20)
    call = lambda region, *args: c.attempt(
        "--cluster", c.root / f"{region}.toml", "--timeout", "10s", *args, region=region, data=region.encode()
    )
    winners = [region for region in ("west", "north") if call(region, "put", "-", "/d/only").returncode == 0]
    promise(
        len(winners) < 2,
        f"20 s after the cut's end both regions created /d/only, and they read {[call(it, 'cat', '/d/only').stdout for it in winners]}",
    )
    print("held", winners)
