"""Owed (Y12; python.md): a transaction whose saves fit in their quota one after another is saved. One that does not is refused,
and saves nothing.

All these cases fit or fail only just, or only in their order.

With CONTROL=1 the same saves are made without a transaction, and the same fit.
"""

import errno
import os
from contextlib import nullcontext

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
HISTORY = [("wb", "c", 500), ("wb", "c", 100)]
CASES = {
    "twice": ([("wb", "a", 600)], [("wb", "a", 10), ("wb", "a", 500)]),
    "twice-and-another": ([("wb", "a", 600)], [("wb", "a", 10), ("wb", "a", 10), ("wb", "b", 950)]),
    "thrice": ([], [("wb", "a", 450), ("wb", "a", 450), ("wb", "a", 450)]),
    "earlier": (HISTORY, [("wb", "c", 10), ("wb", "a", 100), ("wb", "b", 750)]),
    "append": (HISTORY, [("ab", "c", 450), ("wb", "a", 400)]),
    "own-append": (HISTORY, [("wb", "a", 100), ("ab", "c", 750)]),
    "thrice-and-another": ([], [("wb", "a", 600), ("wb", "a", 10), ("wb", "a", 10), ("wb", "b", 950)]),
    "wrong-order": ([("wb", "a", 600)], [("wb", "c", 10), ("wb", "b", 950), ("wb", "a", 10)]),
    "long-append": (HISTORY, [("wb", "a", 100), ("ab", "c", 801)]),
}
TOO_LARGE = ["wrong-order", "long-append"]

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), []
    for case, (before, together) in CASES.items():
        c.run("mkdir", f"/{case}"), c.run("quota", "set", f"/{case}", "--bytes", "1MB")

        def write(saves: list) -> None:
            for mode, name, kb in saves:
                with fs.open(f"/{case}/{name}", mode) as file:
                    file.write(bytes(1000 * kb))

        write(before)
        old, said = fs.du(f"/{case}", total=False), None
        try:
            with nullcontext() if CONTROL else fs.transaction:
                write(together)
        except OSError as error:
            said = error.errno
        if said != (errno.EDQUOT if case in TOO_LARGE else None):
            broken.append(f"{case} ends with errno {said}")
        if said and fs.du(f"/{case}", total=False) != old:
            broken.append(f"{case} has saved a part")
    promise(not broken, "; ".join(broken))
