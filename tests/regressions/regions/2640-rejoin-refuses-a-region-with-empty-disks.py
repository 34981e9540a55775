"""Owed (F7, O7): `admin rejoin` makes a lost region an ordinary one, and one that was destroyed can be rebuilt from empty disks.

Instead, if the region comes back with empty metadata disks, `rejoin --yes` says that its tree cannot be read, "retry later", and
"Mend that". There is no tree and nothing to mend, so it goes on only with `--lose-files`.
"""

import os
import shutil

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"  # The region comes back with its own disks.
EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    admin = lambda *words: c.attempt("admin", *words, region="west")
    c.run("put", "-", "/f", data=b"saved")
    c.run("sync", region="west")
    c.power_off(*EAST)
    given(
        within(
            30, lambda: admin("promote", "west", "--lost", "east", "--switched-off", "east", "--yes").returncode == 0
        ),
        "no promotion",
    )
    for name in () if CONTROL else EAST:
        for key in ("data_dir", "mark_dir"):
            shutil.rmtree(path := c.nodes(name=name)[0][key])
            os.mkdir(path, 0o700)
    c.start(*EAST)
    for _ in range(3):
        done = admin("rejoin", "east", "--yes", "--timeout", "10s")
        if done.returncode == 0:
            break
    else:
        forced = admin("rejoin", "east", "--yes", "--lose-files", "--timeout", "5s")
        promise(False, f"{done.stderr.decode().strip()}. With --lose-files it exits with {forced.returncode}")
    promise(c.run("cat", "/f", region="east") == b"saved", "east lacks the file")
    print("held")
