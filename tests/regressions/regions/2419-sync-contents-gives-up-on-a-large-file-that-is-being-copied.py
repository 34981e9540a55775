"""Owed (`sync --help`): `--contents` waits "for as long as copying makes progress".

Instead, only a whole file counts as progress. So it exits with 75 whenever one file takes longer than the timeout, though its bytes arrive all the while.
East's storage nodes are slowed here, and the timeout is short, so that 1000 MiB stand for the tens of gigabytes that outlast the usual 30 s. The control has neither.
"""

import os
import signal
import threading
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 6, "--shards", 4, "--rtt", 150, "--repair-grace", "1h") as c:
    sources, is_over = [it["pid"] for it in c.nodes() if it["name"].startswith("east-storage")], threading.Event()
    stored = lambda: sum(it.stat().st_blocks for it in c.dir.glob("data/west-storage-*/**/*") if it.exists()) >> 11

    def slow_down():
        while not is_over.is_set() and not CONTROL:
            for number, pause in ((signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.003)):
                for pid in sources:
                    os.kill(pid, number)
                time.sleep(pause)

    c.dev("cut", "west")
    c.run("put", "-", "/large", data=os.urandom(1 << 20) * 1000)
    slowing = threading.Thread(target=slow_down, daemon=True)
    slowing.start(), c.dev("heal")
    given(within(60, lambda: stored() > 10), "the copying does not begin")
    # A wait in which too little arrives tells nothing, since it may rightly give up.
    for _ in range(10):
        before = stored()
        done = c.attempt("sync", "--contents", "--timeout", "30s" if CONTROL else "2s", region="west")
        arrived = stored() - before
        if done.returncode == 0 or arrived > 20:
            break
    is_over.set(), slowing.join()
    given(done.returncode == 0 or arrived > 20, "nothing was copied meanwhile")
    promise(
        done.returncode == 0,
        f"it exited with {done.returncode} ({done.stderr.decode().strip()}), though west stored {arrived} MiB of the file while it waited",
    )
    print("held")
