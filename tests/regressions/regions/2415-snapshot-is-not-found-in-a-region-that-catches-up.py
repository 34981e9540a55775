"""Owed (P7, N4, H4): a region shows one state of the tree. After an absence beyond `region_grace` it may say "retry" while it catches up, but nothing wrong.

While west is away, east takes snapshot v2, points /current at it, and only then deletes v1. On west's return one of its two replica sets catches up first.
Instead of "retry", west then says that /current is v1, that v1 does not exist, and that there is no snapshot at all. No such state ever was.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
LATE = [f"west-meta-{n}" for n in (4, 5, 6)]

with Cluster(
    "--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2, "--retention", "2s"
) as c:
    west = lambda *args: c.attempt(*args, "--timeout", "5s", region="west")
    c.run("admin", "set", "--region-grace", "1h" if CONTROL else "3s")
    pointers = [f"/d{n}/current" for n in range(16)]  # in many directories, so that some are on each shard
    c.run("mkdir", "/app", *map(os.path.dirname, pointers))
    c.run("put", "-", "/app/f", data=b"code")

    def release(name):
        c.run("snapshot", "create", "/app", name)
        for pointer in pointers:
            c.run("put", "--replace", "-", pointer, data=name.encode())

    release("v1"), c.run("sync", region="west")
    c.dev("cut", "west")
    release("v2"), c.run("snapshot", "delete", "v1")
    time.sleep(12)
    given(west("cat", "/.snapshots/v1/f").stdout == b"code", "west does not read the snapshot in the cut")

    c.kill(*LATE), c.dev("heal"), time.sleep(6), c.dev("cut", "west")
    for name in LATE:
        c.dev("start", name, "--unattended")
    time.sleep(3)
    given(
        any(c.attempt("cat", it, "--timeout", "1s", region="west").stdout == b"v1" for it in pointers),
        "west no longer shows the old tree",
    )
    read, listed = west("cat", "/.snapshots/v1/f"), west("snapshot", "list")
    is_hidden = listed.returncode == 0 and b"v1" not in listed.stdout
    promise(
        read.returncode in (0, 75) and not is_hidden,
        f"west says that v1 is current, but reading it exits with {read.returncode} ({read.stderr.decode().strip()}), and `snapshot list` gives {listed.stdout!r}",
    )
    print("held")
