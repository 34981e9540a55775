#!/usr/bin/env python3
"""Owed (D1): a listing that outlasts the retention period is of one instant. It goes on if what it has read is unchanged, and otherwise gives ESTALE.

It went on whatever had changed, also if a name that it had shown held another file by then.
"""
import errno
from rig import *

NAMES = [f"f{n:04}" for n in range(2500)]

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1) as c:
    (local := c.root / "data").mkdir()
    for name in NAMES:
        (local / name).touch()
    c.run("put", "-r", local, "/ahead"), c.run("put", "-r", local, "/behind")
    mount = c.mount()
    ahead, behind = os.scandir(mount / "ahead"), os.scandir(mount / "behind")
    names = [next(ahead).name for _ in range(1100)]
    next(behind)
    # Paused, the mount cannot read ahead.
    c.mounts[mount].send_signal(signal.SIGSTOP)
    c.run("admin", "set", "--retention", "1s")

    def is_pruned():
        c.run("touch", "/scratch"), c.run("rm", "/scratch")
        return b"retention" in c.attempt("ls", "--at", then, "/behind").stderr

    c.run("touch", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    c.run("mv", "/ahead/f2499", "/ahead/z"), c.run("mv", "/behind/f0000", "/behind/z"), c.run("touch", "/behind/f0000")
    # Each command asks any replica, and one that has yet to prune rightly serves the old instant.
    given(within(120, lambda: all(is_pruned() for _ in range(20))), "nothing was pruned")
    c.mounts[mount].send_signal(signal.SIGCONT)
    names += [entry.name for entry in ahead]
    promise(names == NAMES[:-1] + ["z"], f"the listing has {len(names)} names, and ends with {names[-2:]}")
    try:
        promise("z" not in [entry.name for entry in behind], "one file was listed as f0000 and as z")
    except OSError as error:
        promise(error.errno == errno.ESTALE, f"readdir said {error}")
    print("held")
