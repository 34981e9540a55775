#!/usr/bin/env python3
"""The only region is restored from a backup, under a mount that has seen a later time.

Owed (P6b): once the operator has vouched, the mount reads and writes the restored tree.
Before: each write waited for the cluster's clock to reach the time that the mount had seen, and was refused.
"""
from rig import *

# The cluster's clock runs on by itself, so the mount has to write well before it has made up for this.
LOST_S = 30

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    voters, mnt = c.nodes(), c.mount("east", "--timeout", "10s")
    names = [node["name"] for node in voters]
    (mnt / "dir").mkdir()
    (mnt / "dir/file").write_text("kept")
    for node in voters:
        c.dev("stop", node["name"])
        shutil.copytree(node["data_dir"], c.root / node["name"])
        c.start(node["name"])
        c.run("admin", "wait-healthy")
    time.sleep(LOST_S)
    (mnt / "dir/file").write_text("lost")
    (mnt / "dir/other").write_text("lost")
    given((mnt / "dir/file").read_text() == "lost", "the mount does not read")
    (mnt / "dir").rename(mnt / "moved")

    c.kill(*names)
    for node in voters:
        shutil.rmtree(node["data_dir"])
        (c.root / node["name"]).rename(node["data_dir"])
    c.start(*names)
    is_served = lambda: c.attempt("mkdir", "-p", "/served", "--timeout", "2s").returncode == 0
    given(within(60, lambda: c.attempt("admin", "vouch", "--accept-loss", *names).returncode == 0 and is_served()), "the cluster does not serve")

    try:
        (mnt / "new").mkdir()
        promise((mnt / "dir/file").read_text() == "kept", "the mount shows the lost file")
        for name in ["file", "other"]:
            (mnt / "dir" / name).write_text("new")
            with open(mnt / "dir" / name, "a") as log:
                log.write("er")
            promise((mnt / "dir" / name).read_text() == "newer", "the mount does not see its own write")
        (mnt / "dir").rename(mnt / "moved")
        (mnt / "moved/other").unlink()
    except OSError as error:
        promise(False, f"the mount cannot work: {error}")
    promise(c.run("cat", "/moved/file") == b"newer", "the write did not arrive")
