"""Owed (F6, H3, P6d; operations.md, "A lost replacement"): a file whose newest bytes are lost stays listed, and its last readable version is kept
until somebody removes the file. A plain `vouch` after a power cut, with no machine restored, loses nothing (O4).

Instead, once the region that had those bytes is retired, the pass that follows any `vouch` takes such a file for one that was purged after
a backup, and removes it. After the retention period the sound part of a log, and the version before a lost replacement, are erased.
CONTROL=1 starts the third node, so that no `vouch` is needed.
"""

import os
import time

from rig import Cluster, given, promise, within

VOTERS = [f"east-meta-{n}" for n in (1, 2, 3)]
EAST_STORAGE = [f"east-storage-{n}" for n in (1, 2, 3)]
WEST = [f"west-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
OLD = os.urandom(50_000)

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("put", "-", "/model", data=OLD), c.run("put", "-", "/log", data=OLD)
    c.run("sync", "--contents", "/")
    west = c.mount("west")
    # With the east's storage stopped, the west's last writes are not copied.
    c.kill(*EAST_STORAGE)
    c.run("put", "--replace", "-", "/model", data=os.urandom(60_000), region="west")
    with open(west / "log", "ab") as log:
        log.write(os.urandom(200_000))
    c.kill(*WEST)
    c.start(*EAST_STORAGE)
    c.run("admin", "retire-region", "west", "--lose-files", "--timeout", "5s")
    lost = {it["path"]: it["last_readable"] for it in c.json("admin", "lost-files")}
    given(len(lost) == 2 and all(lost.values()), f"`lost-files` says {lost}")

    c.power_off(*VOTERS)
    if os.environ.get("CONTROL"):
        c.start(*VOTERS)
    else:
        c.start(*VOTERS[:2])
        given(within(30, lambda: b"admin vouch" in c.attempt("status").stdout), "`status` does not advise a `vouch`")
        c.run("admin", "vouch", *VOTERS[:2])
    c.run("admin", "set", "--retention", "1s")
    time.sleep(15)

    listed = c.run("ls", "/").decode().split()
    for path, last_readable in lost.items():
        restored = c.attempt("restore", "--at", last_readable, path)
        said = restored.stderr.decode().strip() or "it is still in the history"
        promise(
            path[1:] in listed and restored.returncode == 0,
            f"nobody has removed {path}, but / lists {listed}, and {said}",
        )
        promise(c.attempt("cat", path).stdout == OLD, f"{path} has not got its last readable version back")
