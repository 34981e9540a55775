"""Owed (P6b): a cut of another region does not stop a mount in the primary from serving files that have nothing to do with it.

A job in the west has its output open, and the west is cut off. Somebody on a mount in the primary moves that output.
The rename waits for 30 s with the kernel's locks held. So does every `stat` of a new name and every create in either
directory, and every move between any two other directories of that mount.

With CONTROL=1 there is no cut.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"


def seconds(call):
    began = time.monotonic()
    call()
    return round(time.monotonic() - began, 1)


with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    east, west = c.mount(), c.mount("west")
    for name in "out", "done", "a", "b":
        c.run("mkdir", f"/{name}")
    for name in "/a/f", "/out/other":
        c.run("put", "-", name, data=b"x")
    job = subprocess.Popen(["sh", "-c", f"(echo start; cat) > {west}/out/job"], stdin=PIPE, stderr=PIPE)
    given(within(30, lambda: c.attempt("cat", "/out/job").stdout == b"start\n"), "the start was not saved")
    if not CONTROL:
        c.dev("cut", "west")
    # Its last word is good for a second.
    time.sleep(1.2)
    mover = subprocess.Popen(["mv", east / "out/job", east / "done/job"], stderr=PIPE)
    within(2, lambda: mover.poll() is not None)
    calls = {
        "a move between other directories": lambda: os.rename(east / "a/f", east / "b/f"),
        "a read of another file there": (east / "out/other").read_bytes,
        "a create there": lambda: (east / "done/new").write_bytes(b"x"),
        "a listing there": lambda: os.listdir(east / "out"),
    }
    with ThreadPoolExecutor(len(calls)) as pool:
        took = dict(zip(calls, pool.map(seconds, calls.values())))
    print(mover.communicate()[1].decode())
    c.dev("heal")
    job.communicate()
    promise(max(took.values()) < 12, f"seconds that others waited behind one mv: {took}")
