"""Owed (P6c): no command hangs. A drain that can no longer end says so, and goes on once it has room.

Instead: whether it can end is judged once. If its room is taken after that, the command waits for ever. Shrinking the
device stands for writers here, since it wins the race with the drain. The script needs leave to mount a tmpfs.
"""

import os
import shutil
import signal
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--disks", 1, "--shards", 2) as c:
    others = [f"east-storage-{number}" for number in (2, 3, 4)]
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
    command = [BINARY, "--timeout", "10s", "admin", "drain", "east-storage-1"]
    with subprocess.Popen(command, env=c.env(), stderr=subprocess.PIPE, text=True) as drain:
        try:
            given("left to move" in drain.stderr.readline(), "no drain began")
            if os.environ.get("CONTROL") != "1":
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                leave_free(1 << 20)
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            promise(within(70, lambda: drain.poll() is not None), "the drain still waits, after seven timeouts")
        finally:
            drain.kill()
        print(said := drain.stderr.read())
        promise(drain.returncode in (0, 75), f"it exited with {drain.returncode}: {said}")
    leave_free(4 << 30)
    promise(within(90, lambda: b"drained" in c.run("admin", "disks")), "the drain did not go on with the room")
    c.kill("east-storage-1")
    promise(all(c.run("cat", path) == data for path, data in files.items()), "a file has changed")
