#!/usr/bin/env python3
"""Owed (O14, P6b): reads go on while the metadata disks are full, and writes return with the room.

Instead: when another program takes the last of the room, every voter exits. The script needs leave to mount a tmpfs.
"""

import os
import subprocess
from pathlib import Path

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("put", "-", "/f", data=b"saved")
    disks = {it["name"]: Path(it["data_dir"]) for it in c.nodes(role="meta")}
    c.kill(*disks)
    for name, disk in disks.items():
        disk.rename(c.root / name), disk.mkdir()
        given(
            subprocess.call(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", disk]) == 0,
            "no leave to mount",
        )
        c.mounts[disk] = subprocess.Popen(["true"])
        subprocess.run(["cp", "-a", f"{c.root / name}/.", disk], check=True)
    c.start(*disks), c.run("admin", "wait-healthy")

    for disk in disks.values() if os.environ.get("CONTROL") != "1" else ():
        subprocess.run(["cp", "/dev/zero", "--sparse=never", disk / "filler"], stderr=subprocess.DEVNULL)
    for turn in range(20):
        if c.attempt("--timeout", "3s", "mkdir", "-p", f"/{turn}" + "/d" * 50).returncode:
            break
    reads = c.attempt("cat", "--timeout", "10s", "/f").stdout == b"saved"
    for disk in disks.values():
        (disk / "filler").unlink(missing_ok=True)
    promise(reads, f"no read is served, and {sum(not it['pid'] for it in c.nodes(role='meta'))} voters have exited")
    writes = within(60, lambda: c.attempt("mkdir", "-p", "--timeout", "5s", "/after").returncode == 0)
    promise(writes, "no write is served, though there is room again")
