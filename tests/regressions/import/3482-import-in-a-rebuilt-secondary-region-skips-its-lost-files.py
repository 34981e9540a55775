"""Owed (I2): after an `import` that exits with 0, every entry is there with its bytes.

Instead, after a region that was never the primary has been destroyed and rebuilt, a run skips the copies that went with it, and exits with 0.
CONTROL=1 passes `--verify` to the second run.
"""

import os
import shutil

from rig import Cluster, given, promise, within

WEST = [f"west-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
EAST_STORAGE = [f"east-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "2s") as c:
    source, data = c.root / "source", os.urandom(50_000)
    source.mkdir()
    (source / "file").write_bytes(data)
    c.kill(*EAST_STORAGE)
    c.run("import", source, "/projects", region="west")
    c.kill(*WEST)
    for name in WEST:
        shutil.rmtree(c.dir / "data" / name)
    c.start(*EAST_STORAGE)
    saves = lambda: c.attempt("put", "--replace", "-", "/probe", "--timeout", "3s", data=data).returncode == 0
    given(within(40, saves), "east takes no files")
    c.start(*WEST)
    c.run("admin", "accept-disks", *WEST[3:])
    flags = ["--verify"] if os.environ.get("CONTROL") == "1" else []
    again = c.attempt("import", source, "/projects", "--timeout", "10s", *flags)
    given(again.returncode == 0, f"the second run failed: {again.stderr}")
    read = c.attempt("cat", "/projects/file", "--timeout", "10s")
    promise(
        read.stdout == data, f"import says {again.stdout.decode().strip()!r}, but a read exits with {read.returncode}"
    )
