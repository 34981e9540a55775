"""Owed (P6b, P6c; operations.md: if another program fills the disk, the node "waits. It starts again by itself once there is room").

Instead, a voter exits once its log needs a new segment, as after a restart or two on the full disk.
So writes do not return with the room. The script needs leave to mount a tmpfs.

With CONTROL=1 the disks are not filled.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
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

    # Each start goes on in a new segment of the log, and the other program takes whatever room there is.
    for turn in range(6):
        for name, disk in disks.items():
            c.kill(name)
            if not CONTROL:
                subprocess.run(f"cat /dev/zero >> {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
            # The command would wait for as long as its node does.
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([BINARY, "dev", "start", c.dir, name], stderr=subprocess.DEVNULL, timeout=5)
        c.attempt("mkdir", "--timeout", "2s", f"/{turn}")
        if within(3, lambda: not all(n["pid"] for n in c.nodes(role="meta"))):
            break
    for disk in disks.values():
        (disk / "filler").unlink(missing_ok=True)
    writes = within(20, lambda: c.attempt("mkdir", "-p", "--timeout", "5s", "/after").returncode == 0)
    dead = {
        n["name"]: (c.dir / f"logs/{n['name']}.log").read_text()[-60:] for n in c.nodes(role="meta") if not n["pid"]
    }
    promise(not dead, f"writes work: {writes}; these have exited: {dead}")
    given(writes, "all voters run, but no write has been served yet")
