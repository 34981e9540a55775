"""Owed (F7): `admin rejoin` gives up no change unseen, and with `--export` goes on only once all are copied out.

Instead, if the lost region's metadata nodes have started twice with their data disks unmounted, their marks no longer tell. `rejoin --export
--yes` then says that there are no writes to give up, and succeeds. The file that only that region has is gone once the disks are back.
CONTROL=1 leaves out the second start.
"""

import os
import shutil
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    admin = lambda *words: c.attempt("admin", *words, region="west")
    rejoin = lambda *more: admin("rejoin", "east", "--export", c.root / "out", "--yes", *more)
    dirs = [c.nodes(name=name)[0]["data_dir"] for name in EAST]
    c.run("mkdir", "/d"), c.run("sync", region="west")
    c.dev("cut", "east")
    c.run("put", "-", "/only", data=b"saved")
    c.power_off(*EAST)
    c.dev("heal")
    given(
        within(
            60, lambda: admin("promote", "west", "--lost", "east", "--switched-off", "east", "--yes").returncode == 0
        ),
        "no promotion",
    )
    for path in dirs:
        os.rename(path, f"{path}.unmounted"), os.mkdir(path, 0o700)
    c.start(*EAST), time.sleep(3)
    if not CONTROL:
        c.power_off(*EAST), c.start(*EAST)
    done = rejoin("--timeout", "10s")
    print(f"rejoin exits with {done.returncode}: {done.stderr.decode()}")
    c.kill(*EAST)
    for path in dirs:
        shutil.rmtree(path), os.rename(f"{path}.unmounted", path)
    c.start(*EAST)
    again = rejoin("--timeout", "20s")
    is_exported = (c.root / "out/only").exists()
    print(f"with the disks back it exits with {again.returncode}: {again.stderr.decode()}exported: {is_exported}")
    promise(
        done.returncode != 0 or is_exported,
        "rejoin --export succeeded without --lose-files, and /only was neither listed nor exported",
    )
