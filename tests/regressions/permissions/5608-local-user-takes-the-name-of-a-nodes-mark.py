"""Owed (X9, P6): another local user cannot take a node's mark from it, and a restart costs only time.

Instead, a user who has made a file under the name of the mark in /dev/shm leaves a node that is not root without one. Each restart
then counts as a reboot, so with one voter of three dead, a restart of that node stops the cluster. CONTROL=1 makes no such file.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import BINARY, Cluster, given, promise, within

NAME, NODES_USER, OTHER_USER = "east-meta-1", 1001, 1002


def start():
    with open(c.root / "log", "a") as log:
        command = [c.root / "tidewater", "node", c.dir / f"nodes/{NAME}.toml"]
        return subprocess.Popen(command, user=NODES_USER, group=NODES_USER, extra_groups=[], stderr=log, cwd=c.root)


with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mark = Path(f"/dev/shm/tidewater-{c.json('status')['cluster']}-1.mark")
    c.dev("stop", NAME)
    shutil.copy(BINARY, c.root / "tidewater")
    subprocess.run(["chown", "-R", str(NODES_USER), c.root], check=True)
    mark.unlink()
    if not os.environ.get("CONTROL"):
        mark.touch()
        os.chown(mark, OTHER_USER, OTHER_USER)
    node = start()
    try:
        given(c.attempt("admin", "wait-healthy", "--timeout", "90s").returncode == 0, (c.root / "log").read_text())
        c.kill("east-meta-3")
        c.run("put", "-", "/file", data=b"saved")
        node.kill(), node.wait()
        node = start()
        is_served = within(30, lambda: c.attempt("cat", "/file", "--timeout", "10s").returncode == 0)
        promise(is_served, "two voters of three run, with current disks, and nothing is served")
    finally:
        node.kill(), node.wait()
        mark.unlink(missing_ok=True)
