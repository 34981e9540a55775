"""Owed (B4): `backup get` gives back every file "while at most 2 storage failures have hit any one span since the instant".

Instead `backup create` exits with 0, with no word, for spans that lack blocks already. If such a file is purged before its repair, it
is never repaired, though `status` says OK again. Two failures since the instant then lose it.
"""

import os
import shutil

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster(
    "--regions",
    1,
    "--meta-nodes",
    1,
    "--storage-nodes",
    4,
    "--shards",
    4,
    "--keep-erased",
    "1h",
    "--retention",
    "1s",
    "--repair-grace",
    "20s",
) as c:

    def destroy(*names: str) -> None:
        c.kill(*names)
        for name in names:
            shutil.rmtree(c.dir / "data" / name)

    files = [f"/file-{n}" for n in range(30)]
    for file in files:
        c.run("put", "-", file, data=os.urandom(20_000))
    if not CONTROL:
        destroy("east-storage-1")
    made = c.attempt("backup", "create", c.root / "backup")
    if made.returncode == 0 and not made.stderr:
        c.run("rm", *files)
        given(
            within(
                60,
                lambda: all(
                    it["state"] == "silent" or it["kept_bytes"] == it["used_bytes"] for it in c.json("admin", "disks")
                ),
            ),
            "not erased",
        )
        given(
            within(60, lambda: all(it["state"] == "up" for it in c.json("admin", "disks"))), "the repair has not ended"
        )
        destroy("east-storage-2", "east-storage-3")
        got = c.attempt("--timeout", "2s", "backup", "get", c.root / "backup", "/", "--to", c.root / "got")
        promise(
            got.returncode == 0,
            f"{made.stdout.decode().splitlines()[-1]!r} After two failures: {got.stdout.decode().splitlines()[-1]}",
        )
