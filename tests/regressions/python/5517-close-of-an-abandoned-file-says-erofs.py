"""Owed (E1, E3): a save whose blocks have been erased as abandoned ends with a definite no. `EROFS` means that the primary cannot be
reached, and invites a retry.

Instead, Python's close of a file that has been idle for longer than `abandon_after` waits out its timeout, and raises `EROFS`.
CONTROL=1 leaves `abandon_after` at a day.
"""

import errno
import os
import subprocess
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL")


def stored_mib():
    du = subprocess.run(["du", "-scm", *(c.dir / "data").glob("*storage*")], capture_output=True, text=True)
    return int(du.stdout.split()[-2])


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2, "--scrub-period", "10s") as c:
    c.run("admin", "set", "--abandon-after", "24h" if CONTROL else "20s")
    file = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")).open("/result", "wb")
    empty = stored_mib()
    file.write(os.urandom(64 << 20))
    given(within(60, lambda: stored_mib() > empty + 16), "nothing was uploaded")
    # A writer that keeps its upload alive never lets this come true.
    within(5 if CONTROL else 90, lambda: time.sleep(1) or stored_mib() < empty + 8)
    began = time.monotonic()
    try:
        file.close()
    except OSError as error:
        promise(error.errno != errno.EROFS, f"on a healthy cluster, after {time.monotonic() - began:.0f} s: {error}")
