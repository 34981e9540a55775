"""Owed (P1, F5; operations.md): `go-alone` "holds until another region is back". After that the primary needs its lease again, so in a later cut
"the old primary has stopped before the new one begins".

Instead, a voter that was paused while the regions were back still goes by the word, and hands it to its neighbours when it wakes in the next
cut. The old primary then confirms writes beside its successor, with no end. The two others are restarted here to settle a race, which
can go this way without that too. CONTROL=1 pauses the voter after the regions are back.
"""

import os
import signal
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
OTHERS, SLEEPER = ["east-meta-1", "east-meta-2"], "east-meta-3"

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:
    c.dev("cut", "east")
    c.run("admin", "go-alone")
    if not CONTROL:
        c.signal(SLEEPER, signal.SIGSTOP)
    c.dev("heal")
    for region in "west", "north":
        c.run("mkdir", f"/{region}-is-back", region=region)
    time.sleep(5)
    if CONTROL:
        c.signal(SLEEPER, signal.SIGSTOP)

    c.dev("cut", "east")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west")
    # This also keeps the command from telling the east, from which `dev cut` does not part it.
    c.kill(*OTHERS)
    given(within(150, lambda: promote().returncode == 0), "no promotion")
    c.run("mkdir", "/west-is-the-primary", region="west")
    c.start(*OTHERS)
    put = lambda path: c.attempt("put", "--timeout", "10s", "-", path, data=b"42").returncode
    given(put("/probe") != 0, "the word had not ended")

    c.signal(SLEEPER, signal.SIGCONT)
    time.sleep(5)
    promise(
        put("/result") != 0, "the west is the primary, and the east has confirmed a put that the west will never have"
    )
