"""O1: a dead, emptied or damaged disk is rebuilt with no command, and a scrub mends rot. T1, T4: `status` and `wait-healthy` tell of it.

A running node's disk loses its directory `packs`. Each scrub finds the blocks damaged and fails to write them again, and says nothing
to the registry. The disk passes its probe, so it is never given up. The blocks stay missing, and `status` says OK.
"""

import os
import shutil

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4, "--repair-grace", "3s", "--scrub-period", "5s") as c:
    for n in range(20):
        c.run("put", "-", f"/{n}", data=os.urandom(50_000))
    disk = c.dir / "data" / "east-storage-1" / "disk-1"
    if os.environ.get("CONTROL"):
        [it.unlink() for it in (disk / "packs").iterdir()]
    else:
        shutil.rmtree(disk / "packs")
    is_mended = within(60, lambda: within(3, lambda: False) or c.attempt("check", "--contents").returncode == 0)
    check, waited = c.attempt("check", "--contents"), c.attempt("admin", "wait-healthy", "--timeout", "5s")
    promise(
        is_mended,
        f"after 12 scrubs, {check.stderr.decode().splitlines()[-1:]}; wait-healthy exits with {waited.returncode}; "
        f"status says {c.run('status').decode().splitlines()[0]}",
    )
