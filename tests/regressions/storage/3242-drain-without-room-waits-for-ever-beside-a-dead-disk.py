"""Owed (P6c; operations.md): no command hangs. If writers take the room that a drain needs, it exits with 75.

Instead: while any other disk of the region is dead, the drain is never judged again, and waits for ever. Shrinking the
devices stands for writers. The script needs leave to mount a tmpfs. CONTROL=1 kills no node.
"""

import os
import shutil
import signal
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 5, "--disks", 1, "--shards", 2) as c:
    others = [f"east-storage-{number}" for number in (2, 3, 4, 5)]
    disks = [c.dir / "data" / name for name in others]
    c.kill(*others)
    for disk in disks:
        disk.rename(c.root / disk.name), disk.mkdir()
        mounted = subprocess.call(["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "none", disk])
        given(mounted == 0, "no leave to mount")
        c.mounts[disk] = subprocess.Popen(["true"])
        subprocess.run(["cp", "-a", f"{c.root / disk.name}/.", disk], check=True)
    c.start(*others), c.run("admin", "wait-healthy")
    files = {f"/{number}": os.urandom(500_000) for number in range(40)}
    for path, data in files.items():
        c.run("put", "-", path, data=data)

    def leave_free(free_bytes: int) -> None:
        for disk in disks:
            size = shutil.disk_usage(disk).used + free_bytes
            subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)

    pids = [it["pid"] for it in c.nodes(role="storage")]
    command = [BINARY, "--timeout", "5s", "admin", "drain", "east-storage-1"]
    with subprocess.Popen(command, env=c.env(), stderr=subprocess.PIPE, text=True) as drain:
        try:
            given("left to move" in drain.stderr.readline(), "no drain began")
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            leave_free(1 << 20)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            if os.environ.get("CONTROL") != "1":
                c.kill("east-storage-5")
            promise(within(50, lambda: drain.poll() is not None), "the drain still waits, after ten timeouts")
        finally:
            drain.kill()
        print(said := drain.stderr.read())
        promise(drain.returncode in (0, 75), f"it exited with {drain.returncode}: {said}")
