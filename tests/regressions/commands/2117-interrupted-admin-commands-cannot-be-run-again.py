"""O6, F2, F3: an `admin` command that is interrupted can be run again.

Each command is killed later and later, until one run ends by itself. That run must succeed, and so must one more, which stands for a kill after the
last step. `add`, `add-disk`, `remove` and `rejoin --export` refuse that.
"""

import os
import subprocess

from rig import BINARY, Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 4) as c:

    def admin(*words, region="west"):
        command, timeout = [BINARY, "admin", *map(str, words)], 0.02
        while True:
            try:
                done = subprocess.run(command, env=c.env(region), capture_output=True, timeout=timeout)
                break
            except subprocess.TimeoutExpired:
                timeout = timeout * 1.2 + 0.01
        promise(done.returncode == 0, f"{words}, run again after a kill: {done.stderr}")
        done = c.attempt("admin", *words, region=region)
        promise(done.returncode == 0, f"{words}, run again after its last step: {done.stderr}")

    address = lambda: c.run("dev", "address", c.dir, "west").decode().strip()
    data = os.urandom(5000)
    c.run("put", "-", "/file", data=data)
    c.run("sync", "--contents", region="west")

    admin("set", "--retention", "2d")
    admin("finalize")
    admin("add", "spare", address(), "--disk", "../data/spare/disk:1GiB")
    admin("add-disk", "spare", "../data/spare/other:1GiB")
    admin("renew", "spare")
    admin("remove", "spare")
    admin("accept-disks", "west-storage-1")
    admin("drain", "west-storage-4")
    c.kill("west-storage-4")
    admin("remove", "west-storage-4")
    admin("add", "heir", address(), "--data-dir", "../data/heir")
    c.start("heir")
    c.kill("west-meta-3")
    admin("replace", "west-meta-3", "heir")
    admin("place", "heir,west-meta-1,west-meta-2")
    admin("move-primary", "west")
    admin("move-primary", "east")

    east = [f"east-meta-{n}" for n in (1, 2, 3)]
    c.run("sync", region="west")
    c.kill(*east)
    admin("promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*east)
    admin("rejoin", "east", "--export", c.root / "out", "--yes")
    c.kill(*(it["name"] for it in c.nodes(region="east")))
    admin("retire-region", "east")

    left = {it.stem for it in (c.dir / "nodes").glob("*.toml")}
    due = {"heir", "west-meta-1", "west-meta-2", *(f"west-storage-{n}" for n in (1, 2, 3))}
    promise(left == due, f"there are files for {sorted(left)}")
    promise(c.attempt("cat", "/file", region="west").stdout == data, "the file is lost")
