#!/usr/bin/env python3
"""Owed (H1): `restore` brings back a directory with all that the same `rm -r` took from it, and nothing that went before.

Instead: outside the primary the command compared its paths in its region's past, and so left a file out. It also took a path
through a link for a part of whatever the link was in. And for a deep path it made a request for each pair of its directories.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 4, "--rtt", 600) as c:
    mount = c.mount()
    shell = lambda script: subprocess.run(["bash", "-ec", script], cwd=mount, check=True)

    def check(top, how):
        c.run("restore", f"/{top}")
        files = sorted(it.name for it in (mount / top).rglob("*") if it.is_file())
        promise(files == ["kept"], f"after {how}, `restore` brought back {files}")

    shell("mkdir -p far/a; touch far/a/kept; ln -s far/a to-far")
    c.run("rm", "-r", "/to-far/kept", "/far", region="west")
    check("far", "`rm -r` in another region, by a new link")

    shell("mkdir near other; touch near/{kept,1,2}; ln -s near link; ln -s ../near other/link")
    c.run("rm", "-r", "/link/1", "/link", "/other/link/2", "/other"), c.run("rm", "-r", "/near")
    check("near", "`rm -r` of some files and the links that led to them, and a later one of their directory")

    deep = "/a" * 1000
    c.run("mkdir", "-p", deep, "/b"), c.run("touch", f"{deep}/f")
    subprocess.run([BINARY, "rm", "-r", f"{deep}/f", "/b"], env=c.env(), check=True, timeout=120)
    print("held")
