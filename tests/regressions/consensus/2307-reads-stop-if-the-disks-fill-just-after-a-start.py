#!/usr/bin/env python3
"""Owed (O14): reads go on while the metadata disks are full, whenever they fill.

Instead: a node has no spare room in its log for its first two seconds. If the disks fill then, a write is logged that no
voter can store, and its shard serves no more reads. The script needs leave to mount a tmpfs.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1) as c:
    c.run("put", "-", "/f", data=b"saved")
    disks = {it["name"]: Path(it["data_dir"]) for it in c.nodes(role="meta")}
    c.kill(*disks)
    for name, disk in disks.items():
        disk.rename(c.root / name), disk.mkdir()
        mounted = subprocess.call(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", disk])
        given(mounted == 0, "no leave to mount")
        c.mounts[disk] = subprocess.Popen(["true"])
        subprocess.run(["cp", "-a", f"{c.root / name}/.", disk], check=True)
    c.start(*disks), c.run("cat", "/f")

    def leave_free(disk: Path, free_bytes: int) -> bool:
        """Resizing takes the room at once, where a filler would take seconds."""
        now = os.statvfs(disk)
        size = (now.f_blocks - now.f_bfree) * now.f_frsize + free_bytes
        return subprocess.call(["mount", "-o", f"remount,size={size}", disk]) == 0

    for disk in disks.values() if os.environ.get("CONTROL") != "1" else ():
        given(within(20, lambda disk=disk: leave_free(disk, 0)), "the disk cannot be shrunk")

    # Each of these takes a quarter of a page of the log.
    def link(number: int) -> None:
        c.attempt("--timeout", "3s", "ln", "-s", "x" * 1000, f"/{number}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(link, range(24)))
    read = c.attempt("cat", "--timeout", "20s", "/f")
    promise(read.stdout == b"saved", f"no read is served: {read.stderr.decode().strip()}")
    for disk in disks.values():
        given(leave_free(disk, 400 << 20), "the disk cannot be grown")
    writes = within(60, lambda: c.attempt("mkdir", "-p", "--timeout", "5s", "/after").returncode == 0)
    promise(writes, "no write is served, though there is room again")
