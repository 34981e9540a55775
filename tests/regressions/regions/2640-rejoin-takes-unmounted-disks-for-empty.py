"""Owed (F7): `admin rejoin` gives up no change unseen, and says truly why it refuses.

The lost region's metadata nodes come back with their marks, and with empty data directories, as if those were not mounted.
`rejoin --yes` must say so, and go on only with `--lose-files`.
"""

import os
import shutil

from rig import Cluster, given, promise, within

EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    admin = lambda *words: c.attempt("admin", *words, region="west")
    c.run("put", "-", "/f", data=b"saved")
    c.run("sync", region="west")
    c.power_off(*EAST)
    given(
        within(
            60, lambda: admin("promote", "west", "--lost", "east", "--switched-off", "east", "--yes").returncode == 0
        ),
        "no promotion",
    )
    for name in EAST:
        shutil.rmtree(path := c.nodes(name=name)[0]["data_dir"])
        os.mkdir(path, 0o700)
    c.start(*EAST)
    done = admin("rejoin", "east", "--yes")
    promise(done.returncode == 1 and b"unmounted" in done.stderr, f"exit {done.returncode}: {done.stderr.decode()}")
    promise(admin("rejoin", "east", "--yes", "--lose-files").returncode == 0, "--lose-files does not help")
