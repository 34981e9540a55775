"""P6c, Q2 and V2: nothing hangs, load alone leaves no write unknown, and a change of attributes reaches all names of a file.

Each of 80 small files has 120 names, and an extended attribute of a size that semantics.md allows for that many. With no fault,
`tidewater chmod -R` on a directory with one name of each ends with an unknown outcome. Its transactions never end: the directory with
the other names cannot be listed any more, and no directory can be made or moved on its shard, until the coordinator gets a new leader.

CONTROL=1 changes the same files one after another.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise

FILES, NAMES = 80, 120

with Cluster("--regions", 1, "--meta-nodes", 6, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "/first", *(f"/d{n}" for n in range(48)))
    by_shard = {}
    for n in range(48):
        by_shard.setdefault(int(c.json("stat", f"/d{n}")["id"], 16) % 16, []).append(f"d{n}")
    # An odd shard is never led by the coordinator's node.
    others, bystander, *_ = next(dirs for shard, dirs in by_shard.items() if shard % 2 and len(dirs) > 1)
    mounts = [c.mount() for _ in range(8)]

    def make(part):
        for file in range(part, FILES, len(mounts)):
            first = mounts[part] / f"first/f{file}"
            first.write_bytes(os.urandom(1000))
            os.setxattr(first, "user.note", bytes(4000))
            for n in range(1, NAMES):
                os.link(first, mounts[part] / others / f"f{file}.{n}")

    with ThreadPoolExecutor(len(mounts)) as pool:
        list(pool.map(make, range(len(mounts))))
    for mode in ("750", "700", "755"):
        if os.environ.get("CONTROL"):
            code = max(c.attempt("chmod", mode, f"/first/f{file}").returncode for file in range(FILES))
        elif code := c.attempt("--timeout", "10s", "chmod", "-R", mode, "/first").returncode:
            time.sleep(30)
            break
    listing = c.attempt("--timeout", "5s", "ls", f"/{others}").returncode
    mkdir = c.attempt("--timeout", "5s", "mkdir", f"/{bystander}/new").returncode
    status = " ".join(c.run("status").decode().split())[:160]
    promise(
        not listing and not mkdir,
        f"chmod exited with {code}. After 30 s of rest, ls exits with {listing}, and mkdir in an "
        f"unrelated directory with {mkdir}. {status}",
    )
    given(not code, f"chmod exited with {code}, but left nothing locked")
