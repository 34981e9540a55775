"""Owed (P3, H4): a listed file gives its bytes or "retry", never another error. After `region_grace`, a purged file says "retry" in the region that was away.

West lists /model but has not copied it when it is cut off. East replaces the file, and purges the old version after the grace. Python's `cat_file` in west is waiting when the cut heals.
Instead of the new bytes or "retry", it gets ESTALE, though the name has had a file all the time. The control stays within the grace.
"""

import errno
import os
import threading
import time

import tidewater
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
STORAGE, old, new = [f"west-storage-{n}" for n in (1, 2, 3)], os.urandom(5000), os.urandom(5000)

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--retention", "2s", "--repair-grace", "1h") as c:
    c.run("admin", "set", "--region-grace", "1h" if CONTROL else "3s")
    c.kill(*STORAGE), c.run("put", "-", "/model", data=old), c.run("sync", region="west")
    c.dev("cut", "west")
    for name in STORAGE:
        c.dev("start", name, "--unattended")
    c.run("put", "--replace", "-", "/model", data=new), c.run("sync", "--contents", "/model")
    time.sleep(12)
    west = tidewater.TidewaterFileSystem(c.dir / "cluster.toml", "west", timeout=20)
    healing = threading.Timer(1, c.dev, ["heal"])
    healing.start()
    try:
        promise(west.cat_file("/model") in (old, new), "the bytes are wrong")
    except OSError as error:
        promise(error.errno == errno.EAGAIN, f"cat_file raised {error!r}")
    finally:
        healing.join()
    print("held")
