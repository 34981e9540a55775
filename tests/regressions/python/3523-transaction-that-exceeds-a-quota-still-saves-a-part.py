"""Owed (Y12; python.md: "None is saved unless ... they fit in their quotas together").

Instead, with no other writer and no fault, a transaction saves some files and then raises EDQUOT, if it
- writes one path twice, or
- needs the room of the last earlier version of a file that it appends to, or replaces only later.

With CONTROL=1 the quotas are large.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "twice": ([], [("wb", "a", 450), ("wb", "b", 200), ("wb", "a", 450)]),
    "later": ([("wb", "c", 500), ("wb", "c", 100)], [("wb", "a", 100), ("wb", "b", 350), ("wb", "c", 10)]),
    "append": ([("wb", "c", 500), ("wb", "c", 100)], [("ab", "c", 10), ("wb", "a", 200), ("wb", "b", 300)]),
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), []
    for case, (before, together) in CASES.items():
        c.run("mkdir", f"/{case}"), c.run("quota", "set", f"/{case}", "--bytes", "1GB" if CONTROL else "1MB")
        sizes = lambda: {path: it["size"] for path, it in fs.find(f"/{case}", detail=True).items()}

        def write(saves: list) -> None:
            for mode, name, kb in saves:
                with fs.open(f"/{case}/{name}", mode) as file:
                    file.write(bytes(1000 * kb))

        write(before)
        old = sizes()
        try:
            with fs.transaction:
                write(together)
        except OSError as error:
            broken += [f"{error}, and yet {old} has become {sizes()}"] if sizes() != old else []
    promise(not broken, "; ".join(broken))
