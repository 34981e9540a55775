#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the log of a writer that could not be told is saved after the outage, by the next mount if this one ends.

Instead it is lost if the mount is killed during its first try to save it.
"""
from rig import *

JOB = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(fd, b"1"), os.fsync(fd), print(flush=True), input(), os.write(fd, b"2" * 100_000), print(flush=True), os._exit(0)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    (spool := c.root / "spool").mkdir()
    mount, storage = c.mount("east", "--spool", spool), [it["name"] for it in c.nodes(role="storage")]
    job = subprocess.Popen([sys.executable, "-c", JOB, mount / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    given(job.stdout.readline(), "the job failed")
    c.kill(*storage), job.stdin.write(b"\n")
    given(job.stdout.readline(), "the job failed")
    # A mount that notes the log before it tries has done so by then.
    within(3, lambda: any(spool.glob("*.note")))
    c.mounts[mount].kill(), c.mounts[mount].wait()
    given(job.wait() == 0, "the job failed")
    c.start(*storage), c.mount("east", "--spool", spool)
    given(within(90, lambda: not any(spool.glob("*.note"))), "the log is still pending")
    promise(within(10, lambda: c.attempt("cat", "/log").stdout == b"1" + b"2" * 100_000), "the job exited with 0, and its log was never saved")
