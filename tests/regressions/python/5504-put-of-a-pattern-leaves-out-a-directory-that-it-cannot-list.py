"""python.md: "A recursive `put` raises if it cannot list a local directory" (Y4).

It does not if the pattern itself goes through that directory, as `runs/*/*` and `runs/**/*.csv` do. The put returns, and
the files there are left out with no word.

CONTROL=1 leaves the directory open.
"""

import os

import fsspec
from rig import Cluster, given, promise

given(os.geteuid() == 0, "this needs root")
with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    for run in ("a", "b"):
        (c.root / "runs" / run).mkdir(parents=True)
        (c.root / "runs" / run / f"{run}.csv").write_text(run)
        os.chmod(c.root / "runs" / run / f"{run}.csv", 0o644)
    for path in ("", "runs", "runs/a", "runs/b"):
        os.chmod(c.root / path, 0o755)
    fs.put(f"{c.root}/runs", "/whole", recursive=True)
    if not os.environ.get("CONTROL"):
        os.chmod(c.root / "runs/b", 0o700)

    short = {}
    os.seteuid(1000)
    try:
        for number, pattern in enumerate(["runs/*/*", "runs/**/*.csv"]):
            try:
                fs.put(f"{c.root}/{pattern}", f"/out{number}/", recursive=True)
            except PermissionError:
                given(not os.environ.get("CONTROL"), "the local tree cannot be read")
                continue
            if len(found := fs.find(f"/out{number}")) != 2:
                short[pattern] = found
    finally:
        os.seteuid(0)
    promise(not short, f"the put raised nothing, and left out runs/b/b.csv: {short}")
