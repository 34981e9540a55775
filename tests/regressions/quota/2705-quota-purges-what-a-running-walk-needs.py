"""Owed (H8, C3, V7): what a running walk needs is kept, so `get -r` and `cp -r` copy a whole subtree at one instant.

Instead, if a job rewrites its checkpoint in a full quota meanwhile, the walk is told that the file was purged, and fails.

CONTROL=1 has a quota with room.
"""

import os
import signal
import subprocess
import time

import fsspec
from rig import BINARY, Cluster, given, promise

CONTROL, DATA = os.environ.get("CONTROL") == "1", os.urandom(1_000_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", "100MB" if CONTROL else "2500kB")
    fs.pipe({f"/q/{n}": b"x" for n in range(4000)})
    c.run("put", "-", "/q/state", data=DATA)
    time.sleep(5)
    walks = {}
    for verb, to, has_begun in (("get", str(c.root / "copy"), os.path.exists), ("cp", "/copy", fs.exists)):
        walks[verb] = walk = subprocess.Popen([BINARY, verb, "-r", "/q", to], env=c.env(), stderr=subprocess.PIPE)
        while not has_begun(f"{to}/0"):
            given(walk.poll() is None, "the walk has ended")
        for _ in range(4):  # It runs now and then, as a long one would, and so can name its instant.
            walk.send_signal(signal.SIGSTOP), time.sleep(0.4), walk.send_signal(signal.SIGCONT), time.sleep(0.002)
        walk.send_signal(signal.SIGSTOP)
    try:
        for _ in range(3):
            c.attempt(
                "put", "--replace", "--timeout", "10s", "-", "/q/state", data=os.urandom(len(DATA))
            )  # It may be refused.
    finally:
        for walk in walks.values():
            walk.send_signal(signal.SIGCONT)
    ended = {verb: (walk.communicate()[1], walk.returncode) for verb, walk in walks.items()}
    promise(not any(code for _, code in ended.values()), f"the walks ended with {ended}")
    promise((c.root / "copy/state").read_bytes() == DATA == fs.cat_file("/copy/state"), "a copy is of another instant")
    print("held")
