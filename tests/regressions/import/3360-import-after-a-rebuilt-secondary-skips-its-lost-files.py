"""Owed (I2): after an `import` that exits with 0, every entry is there with its bytes.

Instead, after a region that is not the primary was destroyed and rebuilt as the runbook says, the same import calls the copies that went with
it unchanged, and exits with 0. CONTROL=1 lets the primary copy the file before the region is destroyed.
"""

import os
import shutil

from rig import Cluster, given, promise, within

WEST = [f"west-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
EAST_STORAGE = [f"east-storage-{n}" for n in (1, 2, 3)]
IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "2s") as c:
    source, data = c.root / "source", os.urandom(50_000)
    source.mkdir()
    (source / "file").write_bytes(data)
    if not IS_CONTROL:
        c.kill(*EAST_STORAGE)
    c.run("import", source, "/projects", region="west")
    if IS_CONTROL:
        c.run("sync", "--contents")
        c.kill(*EAST_STORAGE)
    c.kill(*WEST)
    for name in WEST:
        shutil.rmtree(c.dir / "data" / name)
    c.start(*EAST_STORAGE, *WEST)
    given(within(30, lambda: c.attempt("admin", "accept-disks", *WEST[3:]).returncode == 0), "no disks are accepted")
    saves = lambda: (
        c.attempt("put", "--replace", "-", "/probe", "--timeout", "3s", data=data, region="west").returncode == 0
    )
    given(within(50, saves), "west takes no files")
    again = c.attempt("import", source, "/projects", "--timeout", "8s", region="west")
    c.run("sync", region="west")
    reads = [c.attempt("cat", "/projects/file", "--timeout", "5s", region=it) for it in ("east", "west")]
    promise(
        again.returncode != 0 or any(it.stdout == data for it in reads),
        f"import exits with 0 and says {again.stdout.decode().strip()!r}, but reads of its file exit with {[it.returncode for it in reads]}",
    )
