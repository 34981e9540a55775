"""Owed (L7, F5): after a lock is lost, every change by its holder fails.

Instead a holder in a region that was lost and has rejoined goes on changing other files, while another mount has the lock. It overwrites what the new
holder has saved under that lock, and its close succeeds.
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
RIVAL = "import fcntl, sys; lock = open('lock'); fcntl.flock(lock, fcntl.LOCK_EX); f = open('data', 'w'); f.write('west'); f.close(); print(flush=True); sys.stdin.read()"

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    for name in ("/lock", "/data"):
        c.run("put", "-", name)
    if CONTROL:  # The same cut costs east the lock, with no promotion.
        c.run("admin", "move-primary", "west")
    east, west = c.mount("east"), c.mount("west")
    lock = os.open(east / "lock", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    c.run("sync", region="west")
    c.dev("cut", "east")
    time.sleep(40)
    if not CONTROL:
        given(
            within(
                30,
                lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0,
            ),
            "no promotion",
        )
    with subprocess.Popen(
        [sys.executable, "-c", RIVAL], cwd=west, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as rival:
        given(rival.stdout.readline(), "west did not get the lock")
        c.dev("heal")
        if not CONTROL:
            c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
        c.run("admin", "wait-healthy", "--timeout", "60s", region="west")
        time.sleep(12)
        with contextlib.suppress(OSError):
            (east / "data").write_text("east")
        saved = c.run("cat", "/data", region="west")
    os.close(lock)
    promise(saved == b"west", f"while west has the lock, its old holder has saved {saved} over west's data")
