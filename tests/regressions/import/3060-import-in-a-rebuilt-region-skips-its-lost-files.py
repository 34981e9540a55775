"""Owed (I2; import.md): after an `import` that exits with 0, every entry is there with its bytes. Once the primary has changed, a plain run saves anew a copy that cannot be read.

Instead, a run in the region that was destroyed, rebuilt and rejoined skips the copies that went with that region, and exits with 0.
CONTROL=1 makes the second run in the other region.
"""

import os
import shutil

from rig import Cluster, given, promise, within

EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "2s") as c:
    source, data = c.root / "source", os.urandom(50_000)
    source.mkdir()
    (source / "file").write_bytes(data)
    c.kill(*WEST_STORAGE)
    c.run("import", source, "/projects")
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    for name in EAST:
        shutil.rmtree(c.dir / "data" / name)
    c.start(*WEST_STORAGE, *EAST[:3])
    c.run("admin", "rejoin", "east", "--yes", "--lose-files", "--timeout", "10s", region="west")
    c.start(*EAST[3:])
    c.run("admin", "accept-disks", *EAST[3:], region="west")
    saves = lambda: c.attempt("put", "--replace", "-", "/probe", "--timeout", "3s", data=data).returncode == 0
    given(within(50, saves), "east takes no files")
    region = "west" if os.environ.get("CONTROL") == "1" else "east"
    again = c.attempt("import", source, "/projects", "--timeout", "8s", region=region)
    for it in ("east", "west"):
        c.run("sync", region=it)
    reads = [c.attempt("cat", "/projects/file", "--timeout", "5s", region=it) for it in ("east", "west")]
    promise(
        again.returncode != 0 or any(it.stdout == data for it in reads),
        f"import exits with 0 and says {again.stdout.decode().strip()!r}, but reads of its file exit with {[it.returncode for it in reads]}",
    )
