"""Owed (P5a, P3): a region that cannot reach the primary goes on reading the contents that had reached it, and a listed
file gives its bytes or "retry", never another error.

One of west's two replica sets falls behind for some seconds, and then west is cut off. In those seconds a user in east removes files, and a full quota purges them for the next write.
West still lists those files, and has all their blocks. But its other set has applied the purge ahead of the mark, so `get -r` exits with 1, and `cat` of a copy says "retry" for as long as the cut lasts.
The control has a quota with room, so that nothing is purged.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
LATE, DIRS, data = [f"west-meta-{n}" for n in (4, 5, 6)], [f"/q/d{n}" for n in range(10)], os.urandom(50_000)

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 2) as c:
    west = lambda *args: c.attempt(*args, "--timeout", "4s", region="west")
    c.run("mkdir", "/q", *DIRS), c.run("quota", "set", "/q", "--bytes", "100MB" if CONTROL else "1100kB")
    for d in DIRS:
        c.run("put", "-", f"{d}/file", data=data), c.run("cp", f"{d}/file", f"{d}/copy")
    c.run("sync", "--contents", region="west")

    c.kill(*LATE)
    c.run("rm", *[f"{d}/{name}" for d in DIRS for name in ("file", "copy")])
    c.run("put", "-", "/q/next", data=os.urandom(1_000_000))
    time.sleep(4), c.dev("cut", "west")
    for name in LATE:
        c.dev("start", name, "--unattended")
    time.sleep(3)

    given(all(west("ls", d).stdout.split() == [b"copy", b"file"] for d in DIRS), "west does not list the files")
    walks = [west("get", "-r", d, c.root / os.path.basename(d)) for d in DIRS]
    refused = [it.stderr.decode().strip() for it in walks if it.returncode not in (0, 75)]
    unread = [d for d in DIRS if west("cat", f"{d}/copy").stdout != data]
    promise(
        not refused and not unread,
        f"of {len(DIRS)} directories that west lists and has copied, `get -r` exits with 1 for {len(refused)} {refused[:1]}, and `cat` fails in {len(unread)}",
    )
    print("held")
