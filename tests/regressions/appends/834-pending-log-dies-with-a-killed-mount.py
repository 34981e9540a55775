#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the log of a writer that could not be told is saved after the outage, once, though its mount is killed meanwhile.

Instead a mount that is killed while it tries again loses it, and in some outages a mount is nearly always trying.
"""
from rig import *

JOB = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(fd, b"1"), os.fsync(fd), print(flush=True), input(), os.write(fd, b"2" * 100_000), os._exit(0)"""

def is_saved(c, name, region, begin, end):
    (spool := c.root / name).mkdir()
    mount = c.mount(region, "--spool", spool, "--timeout", "6s")
    job = subprocess.Popen([sys.executable, "-c", JOB, mount / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(job.stdout.readline(), "the job failed")
    begin(), job.communicate(b"\n")
    given(job.returncode == 0, "the job failed")
    # The worst moment is one at which the log has no note.
    within(5, lambda: not any(spool.glob("*.note")))
    c.mounts[mount].kill(), c.mounts[mount].wait()
    end(), c.mount(region, "--spool", spool)
    given(within(90, lambda: not any(spool.glob("tidewater-pending-*"))), "the log is still pending")
    whole = lambda: c.attempt("cat", f"/{name}", region=region).stdout == b"1" + b"2" * 100_000
    return within(30, whole)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    storage = [it["name"] for it in c.nodes(region="east", role="storage")]
    (voter,) = [it["name"] for it in c.nodes(region="east") if it["role"] != "storage"]
    outages = [
        ("cut", "west", lambda: c.dev("cut", "west"), lambda: c.dev("heal")),
        ("stopped-voter", "east", lambda: c.signal(voter, signal.SIGSTOP), lambda: c.signal(voter, signal.SIGCONT)),
        ("dead-voter", "east", lambda: c.kill(voter), lambda: c.start(voter)),
        ("dead-storage", "east", lambda: c.kill(*storage), lambda: c.start(*storage)),
    ]
    lost = [name for name, *rest in outages if not is_saved(c, name, *rest)]
    promise(not lost, f"the logs of these outages were not saved once: {lost}")
