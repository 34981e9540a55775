"""Owed (L2, P6): an exclusive lock excludes a shared one on any mount, unless its own mount has been silent for 30 s. A cut costs only time.

Instead a region that is cut off grants a reader a shared lock beside an exclusive one that it had already refused it for. The holder is in the
primary and in good health, and the reader sees its half-done update.
"""

import fcntl
import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    east, west = c.mount("east"), c.mount("west")
    for name, text in ("lock", ""), ("a", "100 "), ("b", "0"):
        (east / name).write_text(text)
    holder = os.open(east / "lock", os.O_RDWR)
    fcntl.flock(holder, fcntl.LOCK_EX)
    (east / "a").write_text("40 ")
    c.run("sync", "--contents", region="west")
    read = lambda: subprocess.run(
        ["sh", "-c", 'exec 3< "$0/lock" && timeout 20 flock -s -n 3 && cat "$0/a" "$0/b"', west],
        capture_output=True,
        text=True,
    )
    given(read().returncode != 0, "the lock does not exclude even with no fault")
    if not CONTROL:
        c.dev("cut", "west")
    began = time.monotonic()
    while time.monotonic() < began + 40:
        got = read()
        promise(
            got.returncode != 0,
            f"{time.monotonic() - began:.0f} s into the cut the west has a shared lock beside the east's exclusive one, "
            f"and reads the balances {got.stdout!r}, which add up to 100 whenever the lock is free",
        )
        time.sleep(1)
    print("held")
