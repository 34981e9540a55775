"""Owed (F1, O6, H1): `admin move-primary` loses nothing, so a change of the cluster that has exited with 0 stays.

Instead, one that waits out a move is confirmed by the new primary and undone a moment later. Here that is a retention of 7 days, so
a removed file is purged after the old one. CONTROL=1 lets each move end before the change begins.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 60) as c:
    deadline, turn, confirmed = time.monotonic() + (25 if IS_CONTROL else 80), 0, 0
    while time.monotonic() < deadline:
        to = ("west", "east")[turn % 2]
        turn += 1
        c.run("admin", "set", "--retention", "1s")
        move = subprocess.Popen([BINARY, "admin", "move-primary", to], env=c.env(), stdout=subprocess.DEVNULL)
        if IS_CONTROL:
            move.wait()
        time.sleep(0.05 * (turn % 4))
        done = c.attempt("admin", "set", "--retention", "7d", region=to)
        given(move.wait() == 0, "the move failed")
        print(f"turn {turn}: admin set exits with {done.returncode} {done.stderr.decode().strip()}")
        if done.returncode != 0:
            continue
        confirmed += 1
        path = f"/file-{turn}"
        c.run("put", "-", path, data=os.urandom(5000), region=to)
        c.run("rm", path, region=to)
        kept = c.run("history", path, region=to)
        within(9, lambda: c.attempt("history", path, region=to).stdout != kept)
        back = c.attempt("restore", path, region=to)
        promise(
            back.returncode != 1,
            f"`admin set --retention 7d` exited with 0, and a file removed after it is gone within seconds: {back.stderr.decode().strip()}",
        )
    given(confirmed or not IS_CONTROL, "no change was confirmed")
