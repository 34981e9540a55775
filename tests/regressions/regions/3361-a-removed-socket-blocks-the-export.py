"""Owed (F7; operations.md "A lost region returns"): `rejoin --export` copies out what a lost region alone has, and lets it rejoin.

Instead, a pipe or socket that was made and removed after the cut counts as a file that "could not be read". Nothing mends that, so the
region rejoins only with --lose-files, which also gives up any real file. CONTROL=1 makes and removes regular files.
"""

import os
import stat

from rig import Cluster, given, promise, within

KINDS = [stat.S_IFREG] * 2 if os.environ.get("CONTROL") == "1" else [stat.S_IFIFO, stat.S_IFSOCK]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    point = c.mount()
    c.run("sync", region="west")
    c.dev("cut", "east")
    for n, kind in enumerate(KINDS):
        os.mknod(point / f"scratch-{n}", kind | 0o600)
        os.unlink(point / f"scratch-{n}")
    (point / "result").write_bytes(b"only in east")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.dev("heal")
    out = c.root / "only-in-east"
    for _ in range(3):
        done = c.attempt("admin", "rejoin", "east", "--export", out, "--yes", region="west")
        if done.returncode == 0:
            break
    said = done.stderr.decode().strip()
    given((out / "result").exists(), f"nothing was exported: {said}")
    given(done.returncode == 0 or "not exported" in said, said)
    promise(done.returncode == 0, f"every byte is exported, but the rejoin is refused each time: {said!r}")
