"""Owed (E7, P6b): a slow link is not taken for a cut, and costs only time.

Instead a region whose round trip to the primary has become 2.2 s takes no write, for as long as that lasts.
"""

import os
import re
import subprocess

from rig import BINARY, Cluster, given, promise, within

RTT_MS = 1000 if os.environ.get("CONTROL") == "1" else 2200

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 4) as c:
    c.dev("down")
    # `dev up --rtt` cannot found a cluster over such a link, so the relay's delay is changed afterwards.
    (plan,) = [it for it in c.dir.glob("*.toml") if "delay_us" in it.read_text()]
    plan.write_text(re.sub(r"delay_us = [1-9]\d*", f"delay_us = {RTT_MS * 500}", plan.read_text()))
    starter, tries = (
        subprocess.Popen([BINARY, "dev", "up", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
        [],
    )
    try:
        given(
            within(40, lambda: c.attempt("mkdir", "-p", "--timeout", "5s", "/east").returncode == 0),
            "the primary does not serve",
        )
        given(within(20, lambda: all(node["pid"] for node in c.nodes())), "not all nodes run")
    finally:
        starter.kill()
    wrote = within(
        80, lambda: tries.append(c.attempt("mkdir", "-p", "/west", region="west")) or tries[-1].returncode == 0
    )
    promise(
        wrote,
        f"for 80 s all {len(tries)} writes failed, the last with {tries[-1].returncode}: {tries[-1].stderr.decode().strip()}",
    )
    print("held")
