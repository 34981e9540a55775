#!/usr/bin/env python3
"""The first of two replica sets, which holds the coordinator, comes back from a backup and is vouched for.

Owed (E3): a directory that is listed can be removed, and one that has entries can be moved, and take new ones.
Instead: those that were made after the backup stayed listed, and `rmdir`, `mv` and `mkdir` said "not found".
"""
import shutil
from rig import *

FIRST_SET = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 8) as c:
    # Each directory is on either set by chance. With this many, all cases come up.
    old = [f"/old{n}" for n in range(24)]
    c.run("mkdir", *old)
    c.kill(*FIRST_SET)
    for name in FIRST_SET:
        shutil.copytree(c.dir / "data" / name, c.root / name)
    c.start(*FIRST_SET)
    c.run("admin", "wait-healthy", "--timeout", "120s")
    c.run("mkdir", *[f"{path}/job" for path in old])
    c.run("mkdir", *[f"{path}/job/part" for path in old])

    c.kill(*FIRST_SET)
    for name in FIRST_SET:
        shutil.rmtree(c.dir / "data" / name)
        shutil.move(c.root / name, c.dir / "data" / name)
    c.start(*FIRST_SET)

    def serves():
        c.attempt("admin", "vouch", "--accept-loss", *FIRST_SET)
        return c.attempt("admin", "wait-healthy", "--timeout", "10s").returncode == 0

    given(within(120, serves), "the set that was vouched for does not serve")

    def refusal(*command):
        done = c.attempt(*command)
        given(done.returncode in (0, 1), f"{command} got no answer")
        return done.stderr.decode().strip() if done.returncode else ""

    def must(*command):
        why = refusal(*command)
        promise(not why, f"{command} is refused: {why}")

    for path in old:
        if c.run("ls", path):
            # It is empty if its own shard has lost it too.
            if "not empty" in refusal("rmdir", f"{path}/job"):
                must("rmdir", f"{path}/job/part")
                must("mv", f"{path}/job", f"{path}/moved")
                must("mkdir", f"{path}/moved/new")
                must("rm", "-r", f"{path}/moved")
            promise(not c.run("ls", path), f"{path}/job stays listed")
