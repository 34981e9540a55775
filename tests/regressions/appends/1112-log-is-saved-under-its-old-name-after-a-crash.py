#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): a log that waits in the spool is saved by the next mount, into its own file.

Instead its note knew nothing of the mount's renames. A log that began with O_TRUNC was saved under the name that its file had left.
"""
from rig import *

JOB = """import os
fd = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_TRUNC)
os.write(fd, b"lines"), print(flush=True), input()"""

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1, "--rtt", 400) as c:
    (spool := c.root / "spool").mkdir()
    for attempt in range(10):
        c.run("mkdir", f"/{attempt}"), c.run("put", "-", f"/{attempt}/log", data=b"old"), c.run("sync", region="west")
        west = c.mount("west", "--spool", spool)
        here = dict(cwd=west / str(attempt), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        mover = subprocess.Popen([sys.executable, "-c", "import os; print(flush=True), input(), os.rename('log', 'log.1')"], **here)
        mover.stdout.readline()
        job = subprocess.Popen([sys.executable, "-c", JOB], **here)
        job.stdout.readline(), os.write(mover.stdin.fileno(), b"\n")
        deadline = time.monotonic() + 60
        while c.attempt("cat", f"/{attempt}/log.1").returncode:  # `stat` would wait for a word from the west.
            given(time.monotonic() < deadline, "the rename does not arrive")
        c.mounts[west].kill(), c.mounts[west].wait(), job.communicate(), mover.communicate()
        # The periodic save may have come before the rename, or just after.
        if any(spool.glob("*.note")) and c.run("cat", f"/{attempt}/log.1") == b"old":
            break
    else:
        given(False, "the log is always saved before the rename")
    c.mount("east", "--spool", spool)
    given(within(60, lambda: not any(spool.glob("tidewater-pending-*"))), "the log is still pending")
    left = {name: c.run("cat", f"/{attempt}/{name}") for name in c.run("ls", f"/{attempt}").decode().split()}
    promise(left == {"log.1": b"lines"}, f"the directory holds {left}")
    print("held")
