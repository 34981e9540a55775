"""I1: "A new directory is closed to others until a run, or one of its parts, has saved the files in it" (import.md).

An import that meets a full quota does not stop, as it does in a full cluster. It goes through the whole tree, and gives
each directory its final mode and time, though the files in it were refused.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    source = c.root / "source"
    for n in range(10):
        (source / str(n)).mkdir(parents=True)
        (source / str(n)).chmod(0o755)
        for part in range(5):
            (source / f"{n}/part-{part}").write_bytes(b"x" * 10_000)
    c.run("mkdir", "/team")
    c.run("quota", "set", "/team", "--bytes", "10MB" if os.environ.get("CONTROL") else "100kB")
    c.attempt("import", source, "/team/data")
    unfilled = [
        it for it in (c.mount() / "team/data").iterdir() if it.stat().st_mode & 0o077 and len(os.listdir(it)) < 5
    ]
    promise(not unfilled, f"{len(unfilled)} of 10 directories are open to all, and lack files")
