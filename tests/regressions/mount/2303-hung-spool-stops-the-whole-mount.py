"""Owed (P6c; semantics.md "Errors": a call "gives up after `--timeout`"): no mount hangs. Reading a saved file needs nothing of the spool.

Instead, while the spool's disk hangs, a few programs that append to logs stop the whole mount: `stat` and `cat` of saved files wait
for as long as that lasts, for every user. The mount makes, writes and links spool files on the few threads that serve all its calls. Needs root, for a loop device.
"""

import contextlib
import os
import subprocess
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"


def run(*command):
    given(subprocess.run(list(map(str, command)), capture_output=True).returncode == 0, f"{command} failed")


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c, contextlib.ExitStack() as undo:
    spool = c.root / "spool"
    spool.mkdir()
    run("truncate", "-s", "128M", c.root / "disk")
    run("mkfs.ext4", "-q", c.root / "disk")
    run("mount", "-o", "loop", c.root / "disk", spool)
    undo.callback(subprocess.run, ["umount", "-l", spool])
    given(os.path.ismount(spool), "the spool has no file system of its own")
    mount = c.mount("east", "--spool", spool, "--timeout", "3s")
    c.run("mkdir", "/data", *(f"/job-{n}" for n in range(24)))
    c.run("put", "-", "/data/saved", data=b"saved")
    if not CONTROL:
        undo.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool])
        run("fsfreeze", "--freeze", spool)
    for jobs in range(1, 25):
        subprocess.Popen(["sh", "-c", 'echo line >> "$0"', mount / f"job-{jobs - 1}/log"], stderr=subprocess.DEVNULL)
        time.sleep(0.3)
        reader = subprocess.Popen(["cat", mount / "data/saved"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        promise(
            within(30, lambda: reader.poll() is not None),
            f"beside {jobs} appenders, cat of a saved file has not ended in ten times the mount's timeout",
        )
