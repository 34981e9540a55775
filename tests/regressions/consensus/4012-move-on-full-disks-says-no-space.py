#!/usr/bin/env python3
"""Owed (O14): a move is never told "no space". On disks that are wholly full it waits, and may end as "retry".

Instead: after 15 s it ends with a definite "no space". The script needs leave to mount a tmpfs.
"""

import subprocess
from pathlib import Path

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("put", "-", "/f", data=b"saved")
    disks = {it["name"]: Path(it["data_dir"]) for it in c.nodes(role="meta")}
    c.kill(*disks)
    for name, disk in disks.items():
        disk.rename(c.root / name), disk.mkdir()
        mounted = subprocess.call(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", disk])
        given(mounted == 0, "no leave to mount")
        c.mounts[disk] = subprocess.Popen(["true"])
        subprocess.run(["cp", "-a", f"{c.root / name}/.", disk], check=True)
    c.start(*disks), c.run("admin", "wait-healthy")

    for disk in disks.values():
        subprocess.run(["cp", "/dev/zero", "--sparse=never", disk / "filler"], stderr=subprocess.DEVNULL)
    given(within(60, lambda: b"metadata disks are full" in c.attempt("status").stdout), "the disks are not full")
    move = c.attempt("--timeout", "20s", "mv", "/f", "/g")
    promise(move.returncode in (0, 69, 74, 75), f"mv gave exit {move.returncode}: {move.stderr.decode().strip()}")

    for disk in disks.values():
        (disk / "filler").unlink()
    names = {0: [["/g"]], 74: [["/f"], ["/g"]]}.get(move.returncode, [["/f"]])
    promise(within(60, lambda: c.attempt("mkdir", "-p", "--timeout", "5s", "/d").returncode == 0), "no write is served")
    found = [it["path"] for it in c.json("ls", "/") if it["kind"] == "file"]
    promise(found in names, f"mv gave exit {move.returncode}, and left {found}")
