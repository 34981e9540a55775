"""Owed (python.md, quotas.md): a transaction whose saves fit in their quota one after another is saved.

Instead one that replaced a large file twice was refused, though the large version gives way to the second save. The other
cases fit only just, or only in their order. They must not be refused by a stricter check.

With CONTROL=1 the same saves are made without a transaction.
"""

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
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), []
    for case, (before, together) in CASES.items():
        c.run("mkdir", f"/{case}"), c.run("quota", "set", f"/{case}", "--bytes", "1MB")

        def write(saves: list) -> None:
            for mode, name, kb in saves:
                with fs.open(f"/{case}/{name}", mode) as file:
                    file.write(bytes(1000 * kb))

        write(before)
        try:
            with nullcontext() if CONTROL else fs.transaction:
                write(together)
        except OSError as error:
            broken.append(str(error))
    promise(not broken, "; ".join(broken))
