#!/usr/bin/env python3
"""Owed (P5a, L3): a region that is cut off goes on reading what had reached it, and later shows the commits that follow.

Instead: a query with `mode=ro` gets "disk I/O error" for a database in WAL mode, though its log and index are there.

With CONTROL=1 there is no cut.
"""

import fcntl
import os
import signal
import sqlite3
import struct
import subprocess
import sys
from contextlib import ExitStack, closing

from rig import Cluster, given, promise, within
from sqlite_rig import end, make, total, writer

ADD = "pragma synchronous = full; update t set n = n + 1"
RUN = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); db.close()"


def is_locked(path):
    with path.open("rb") as file:
        found = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))
    return struct.unpack_from("h", found)[0] != fcntl.F_UNLCK


with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west")

    def connect(name, mode):
        return stack.enter_context(closing(sqlite3.connect(f"file:{west / name}?mode={mode}", uri=True)))

    def add(name, more=""):
        subprocess.run([sys.executable, "-c", RUN, east / name, f"{ADD}; {more}"], check=True)

    for name in "kept", "overtaken", "written":
        make(east / name, "wal"), end(writer(stack, east / name, ADD), signal.SIGKILL)
        # This waits for the end of the dead writer's claim.
        (east / f"{name}-shm").open("r+b").close(), c.run("sync", region="west")
        (west / f"{name}-shm").open("r+b").close()
    c.run("sync", "--contents", region="west")
    if is_cut := os.environ.get("CONTROL") != "1":
        c.dev("cut", "west")
        is_refused = lambda: subprocess.run(["sh", "-c", "true >> probe"], cwd=west, capture_output=True).returncode
        given(within(60, is_refused), "west did not notice the cut")
    kept, overtaken, written = connect("kept", "ro"), connect("overtaken", "ro"), connect("written", "rw")
    promise((got := [total(kept), total(overtaken)]) == [100, 100], f"the queries gave {got}")
    if is_cut:
        # Nothing keeps this writer from removing the log.
        total(written), add("overtaken"), c.dev("heal")
        given(within(60, lambda: not is_refused()), "the cut has not ended")
        given(within(60, lambda: is_locked(east / "kept")), "the primary has not heard of the reader")
        for sum_, more in (200, ""), (300, "pragma wal_checkpoint(truncate)"), (500, f"pragma wal_checkpoint; {ADD}"):
            add("kept", more)
            promise((got := total(kept)) == sum_, f"after the cut its connection gave {got} for {sum_}")
        promise((got := total(overtaken)) == 200 or isinstance(got, str), f"beside a removed log a query gave {got}")
        written.executescript(ADD)
