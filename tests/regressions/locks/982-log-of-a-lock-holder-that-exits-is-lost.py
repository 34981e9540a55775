#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): a log is saved after the outage, and a writer that hears of the failure is not told that it was refused.

Instead a save that failed when a close or an exit ended the writer's lock on another file counted as a refused `fsync`.
"""
import errno
from rig import *

JOB = """import fcntl, os, sys
name, call, ending = sys.argv[1:]
lock, log = os.open(name + ".lock", os.O_RDWR), os.open(name, os.O_WRONLY | os.O_APPEND)
# Whichever end of its descriptors the kernel begins with at an exit, the lock comes before the log.
os.dup(lock), getattr(fcntl, call)(lock, fcntl.LOCK_EX), print(flush=True), input()
os.write(log, b"1" * 100_000)
try:
    ending == "closes" and os.close(lock)
    ending == "unlocks" and getattr(fcntl, call)(lock, fcntl.LOCK_UN)
except OSError as error:
    os._exit(error.errno)
os._exit(0)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    (spool := c.root / "spool").mkdir()
    mount, storage = c.mount("east", "--spool", spool, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    jobs = {}
    for call in "flock", "lockf":
        for ending in "exits", "closes", "unlocks":
            name = f"{call}-{ending}"
            (mount / name).write_text("0"), (mount / f"{name}.lock").touch()
            jobs[name] = subprocess.Popen([sys.executable, "-c", JOB, mount / name, call, ending], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            given(jobs[name].stdout.readline(), "a job failed")
    c.kill(*storage)
    [job.stdin.write(b"\n") for job in jobs.values()]
    codes = {name: job.wait() for name, job in jobs.items()}
    promise(all(code == errno.ETIMEDOUT * ("unlocks" in name) for name, code in codes.items()), f"the jobs ended with {codes}")
    c.start(*storage)
    given(within(90, lambda: not any(spool.glob("tidewater-pending-*"))), "a log is still pending")
    wrong = [name for name in codes if c.run("cat", f"/{name}") != b"0" + b"1" * 100_000]
    promise(not wrong, f"these logs were not saved once: {wrong}")
