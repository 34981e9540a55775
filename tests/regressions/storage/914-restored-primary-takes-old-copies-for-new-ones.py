#!/usr/bin/env python3
"""After the primary is restored from a backup, a region reports copies that it made before, and the primary takes them for those of new files.

Owed (`sync --help`): after `sync --contents` the region can read the files with no other region's help.
Instead: a report names copies by numbers, which the restored primary gives out again.
"""
import os, shutil, signal
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--repair-grace", "15m", "--scrub-period", "14d") as c:
    names = lambda region, role: [node["name"] for node in c.nodes(region=region, role=role)]
    east, west, keepers, data = names("east", "meta"), names("west", "meta"), names("west", "storage"), c.dir / "data"
    blocks = lambda: len(list(c.dir.glob("data/west-storage-*/disk-1/blocks/*/*")))
    for node in east:
        c.dev("stop", node)
        shutil.copytree(data / node, c.root / node)
    c.dev("up")

    # West hears of five files, and copies them when the primary has died.
    for node in keepers:
        c.signal(node, signal.SIGSTOP)
    for n in range(5):
        c.run("put", "-", f"/old{n}", "--timeout", "60s", data=os.urandom(300_000))
    c.run("sync", "--timeout", "60s", region="west")
    c.kill(*east)
    for node in keepers:
        c.signal(node, signal.SIGCONT)
    given(within(60, lambda: blocks() == 15), "west did not copy the files")

    c.kill(*west)
    for node in east + west:
        shutil.rmtree(data / node)
    for node in east:
        shutil.move(c.root / node, data / node)
    for node in keepers:
        c.signal(node, signal.SIGSTOP)
    c.start(*east)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *east).returncode == 0), "cannot vouch")
    c.run("admin", "go-alone")  # A primary of two regions that has restarted while the other is away waits for this.
    for n in range(5):
        c.run("put", "-", f"/new{n}", "--timeout", "60s", data=os.urandom(300_000))
    c.start(*west)
    for node in keepers:
        c.signal(node, signal.SIGCONT)
    c.run("sync", "--contents", "--timeout", "120s", region="west")

    c.kill(*names("east", "storage"))
    unread = [n for n in range(5) if c.attempt("cat", f"/new{n}", "--timeout", "20s", region="west").returncode != 0]
    promise(not unread, f"`sync --contents` returned, and west lacks {len(unread)} of 5 new files")
