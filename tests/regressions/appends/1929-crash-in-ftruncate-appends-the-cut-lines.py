"""Owed (M3, M25, E4): a log's truncation happens wholly or not at all, also if its mount is killed in the middle of it.

Instead, in a full cluster, the next mount appends the unsaved lines that were cut off to the log that has been emptied.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
JOB = """import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True), input(), print(os.write(log, b"cut\\n" * (8 << 20)), flush=True), input(), os.ftruncate(log, 0), print(flush=True), input()"""

with Cluster(
    "--regions",
    2,
    "--meta-nodes",
    1,
    "--storage-nodes",
    3,
    "--shards",
    1,
    "--rtt",
    300,
    "--disk-size",
    "64MiB",
    "--retention",
    "1s",
) as c:
    (spool := c.root / "spool").mkdir()
    c.run("admin", "set", "--abandon-after", "20s"), c.run("put", "-", "/log", data=b"old\n", region="west")
    c.run("put", "-", "/filler", data=os.urandom(36 << 20), region="west")
    west = c.mount("west", "--spool", spool)
    job = subprocess.Popen(
        [sys.executable, "-c", JOB, west / "log"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    job.stdout.readline(), job.stdin.write(b"\n")
    given(job.stdout.readline(), "the write was refused")
    time.sleep(5)
    given(c.run("cat", "/log") == b"old\n" and any(spool.glob("tidewater-pending-*")), "the lines do not wait for room")
    job.stdin.write(b"\n")
    deadline = time.monotonic() + 40
    while c.run("cat", "/log"):
        given(time.monotonic() < deadline, "the truncation does not arrive")
    if CONTROL:
        job.stdout.readline()
    c.mounts[west].kill(), c.mounts[west].wait(), job.kill(), job.wait()
    c.run("rm", "/filler")
    given(within(60, lambda: c.json("df")[0]["used_bytes"] < 5 << 20), "no room has come back")
    c.mount("east", "--spool", spool)
    given(within(60, lambda: not any(spool.glob("tidewater-pending-*"))), "the log is still pending")
    left = c.run("cat", "/log")
    promise(
        left == b"", f"the log was emptied, and then got {len(left)} bytes that were written before that: {left[:12]}"
    )
    print("held")
