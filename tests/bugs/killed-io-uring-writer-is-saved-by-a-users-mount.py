#!/usr/bin/env python3
"""Owed (M2): a killed writer with a direct descriptor of an io_uring leaves no half file, also on a mount that is not root's.

Instead, where releases name no thread, only root's mount could tell its death from a close.
"""
from rig import *
from ring import killed_after, left_of

AS_USER = ["unshare", "--map-root-user", "--mount"]
if sys.argv[1:] != ["as-user"]:
    given(subprocess.run([*AS_USER, "true"]).returncode == 0, "no user namespace can be made")
    os.execvp(AS_USER[0], [*AS_USER, sys.executable, "-B", __file__, "as-user"])

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for how, left in {"closes": b"new", "dies": b"old"}.items():
        (mount / how).write_text("old")
        killed_after(lambda files: (files.open(mount / how), files.write(b"new"), how == "closes" and files.close()))
        promise((found := left_of(c, mount, how)) == left, f"one that {how} left {found}")
