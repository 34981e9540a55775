"""Owed (P6a, P6): a node that comes back with an old disk catches up before it answers, and no fault changes an answer into a wrong one.

Instead voters that are restored from images of their whole machines say that a file which was saved 20 s before does not exist. The storage nodes
ran all along and hold its blocks, but they are told how far the log goes only every five minutes.
"""

import os
import signal
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
VOTERS, DATA = [f"east-meta-{n}" for n in (1, 2, 3)], os.urandom(100_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    time.sleep(10)
    for name in VOTERS:
        c.signal(name, signal.SIGSTOP), time.sleep(0.2), c.back_up(name), c.signal(name, signal.SIGCONT)
    c.run("put", "-", "/saved", data=DATA)
    time.sleep(20)
    c.power_off(*VOTERS)
    for name in [] if CONTROL else VOTERS:
        c.restore(name)
    c.start(*VOTERS)
    done = c.attempt("cat", "--timeout", "20s", "/saved")
    promise(
        done.stdout == DATA or done.returncode == 75,
        f"cat exited with {done.returncode}: {done.stderr.decode().strip()}; status says {c.json('status')['verdict']}",
    )
    print("held")
