#!/usr/bin/env python3
"""`admin wait-healthy` returns as soon as a region's rolled-back disks agree with each other, while they all still lack files.

Owed (`wait-healthy --help`): when it has returned, any one node can be stopped. An operator goes on to the next region on that word.
"""
import os, shutil, signal
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 300, "--repair-grace", "15m", "--scrub-period", "14d") as c:
    west, data = [node["name"] for node in c.nodes(region="west", role="storage")], c.dir / "data"
    for node in west:
        c.dev("stop", node)
        shutil.copytree(data / node, c.root / node)
    c.dev("up")
    source = c.root / "source"
    source.mkdir()
    for n in range(2500):
        (source / f"{n}").write_bytes(os.urandom(3000))
    c.run("put", "-r", source, "/d", "--timeout", "120s")
    c.run("sync", "--contents", "--timeout", "120s", region="west")

    east = c.nodes(region="east", role="storage")
    c.kill(*west)
    for node in west:
        shutil.rmtree(data / node)
        shutil.move(c.root / node, data / node)
    c.start(*west)
    c.run("admin", "wait-healthy", "--timeout", "300s")
    for node in east:
        os.kill(node["pid"], signal.SIGKILL)
    checked = c.attempt("check", "--timeout", "120s", region="west")
    missing = checked.stdout.count(b"missing")
    promise(missing == 0, f"it returned while west lacked blocks: {checked.stdout.decode()[-200:]}")
    given(checked.returncode == 0, f"cannot check: {(checked.stdout + checked.stderr).decode()[-200:]}")
