"""Owed (F7): `rejoin --export` first copies out what the lost region alone acknowledged.

Instead a removal that it acknowledged is neither exported nor named, and the rejoin brings the file back without a word.
"""

import os
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("put", "-", "/withdrawn", data=b"old"), c.run("sync", region="west")
    c.dev("cut", "east"), time.sleep(1)
    c.run(*["put", "--replace", "-"] if CONTROL else ["rm"], "/withdrawn")
    c.kill(*EAST)
    c.run(
        "admin",
        "promote",
        "west",
        "--lost",
        "east",
        "--switched-off",
        "east",
        "--yes",
        "--timeout",
        "90s",
        region="west",
    )
    c.dev("heal"), c.start(*EAST)
    said = c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    exported = [bytes(it) + (it.read_bytes() if it.is_file() else b"") for it in (c.root / "out").rglob("*")]
    promise(
        c.attempt("stat", "/withdrawn", region="west").returncode == 1
        or any(b"withdrawn" in it for it in [said, *exported]),
        f"the removed file is back, nothing of it was exported, and rejoin said {said.decode()!r}",
    )
    print("held")
