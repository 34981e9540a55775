"""T1: `status` "says FAILING if some calls cannot be served".

Three storage nodes answer, and the disk of one is dead. Every file of over 1 KiB is then refused, for good, but `status` says
"DEGRADED: the cluster serves". It says FAILING, rightly, if that node is down too.
"""

import os
import shutil

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--repair-grace", "3s") as c:
    c.run("put", "-", "/before", data=os.urandom(5000))
    c.kill("east-storage-3")
    disk = c.dir / "data" / "east-storage-3" / "disk-1"
    shutil.rmtree(disk)
    disk.touch()
    if not os.environ.get("CONTROL"):
        c.attempt("dev", "start", c.dir, "east-storage-3", "--unattended")
        if not within(3, lambda: c.nodes(name="east-storage-3")[0]["pid"]) or within(
            3, lambda: not c.nodes(name="east-storage-3")[0]["pid"]
        ):
            disk.unlink()  # The disk is not mounted.
            c.dev("start", "east-storage-3", "--unattended")
    within(8, lambda: False)
    put = c.attempt("put", "-", "/after", "--timeout", "10s", data=os.urandom(5000))
    given(put.returncode != 0, "the file was saved")
    status = " ".join(
        it for it in c.run("status").decode().splitlines() if it.startswith(("OK", "DEGRADED", "FAILING", "* "))
    )
    promise(
        status.startswith("FAILING"), f"put exits with {put.returncode} ({put.stderr.decode().strip()}), but: {status}"
    )
