#!/usr/bin/env python3
"""The primary is put back from a backup and rebooted while west is down, so no witness holds it up. Then west returns.

Owed (P7): west is called DIVERGED and its `sync` fails, or it shows the primary's tree.
Instead: the restored voters used the terms of the lost writes again, and west took their log for the continuation of its own.
In 111-region-forks-unnoticed-after-the-primary-is-restored.py west runs, and the primary does not get that far.
"""
import os, shutil
from rig import *

EAST, WEST = ([f"{region}-meta-{n}" for n in (1, 2, 3)] for region in ("east", "west"))

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--rtt", 10) as c:

    def reboot(between):
        c.power_off(*EAST)
        for name in EAST:
            between(name)
        c.start(*EAST)
        # A primary of two regions that has restarted while the other is away waits for this.
        given(within(120, lambda: c.attempt("admin", "go-alone").returncode == 0), "the primary does not go alone")
        is_serving = lambda: c.attempt("put", "--replace", "-", "/first", data=b"x").returncode == 0
        given(within(120, is_serving), "the primary does not serve")

    def syncs():
        return c.attempt("sync", "--timeout", "5s", region="west").returncode == 0

    def is_reported():
        return "DIVERGED" in c.attempt("status").stdout.decode()

    reboot(c.back_up)
    for n in range(5):
        c.run("put", "-", f"/lost-{n}", data=b"x")
    given(within(120, syncs), "west does not catch up")
    c.kill(*WEST)
    reboot(c.restore)
    for n in range(20):
        c.run("put", "-", f"/saved-{n}", data=b"x")
    c.start(*WEST)

    tree = lambda region: c.attempt("ls", "--timeout", "5s", "/", region=region).stdout.decode().split()
    promise(within(60, lambda: (is_reported() and not syncs()) or tree("west") == tree("east") != []),
            f"west has {tree('west')}, and nothing says that it has diverged")
