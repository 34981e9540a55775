"""Owed (P6c, P6b, P5a): a call that is not a read or a wait for a lock ends at about its timeout, and a healthy primary goes on writing.

Instead each mapping that waits for a page which is out of reach costs every create, close, `fsync`, `mkdir`, rename and unlock on its mount a
second, whoever makes it and whatever file it is for. Twelve such jobs make the save of one short file take 24 s, where the timeout is 3 s.

CONTROL=1: the jobs wait in `read` instead.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
JOBS, TIMEOUT = 12, 3
JOB = f"""
import mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
pages = mmap.mmap(fd, 0)
print(flush=True), input()
os.read(fd, 1) if {CONTROL} else pages[0]
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    for number in range(JOBS):
        c.run("put", "-", f"/array{number}", data=os.urandom(100_000))
    c.run("mkdir", "/other")
    mount, jobs = c.mount("east", "--timeout", f"{TIMEOUT}s"), []
    try:
        for number in range(JOBS):
            jobs.append(
                subprocess.Popen(
                    [sys.executable, "-c", JOB, mount / f"array{number}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
                )
            )
            given(jobs[-1].stdout.readline(), "a job failed")
        c.kill(*[it["name"] for it in c.nodes(role="storage")])
        for job in jobs:
            job.stdin.write(b"\n"), job.stdin.flush()
        time.sleep(4)
        took = []
        for number in range(2):
            began = time.monotonic()
            os.mkdir(mount / f"other/{number}")
            took.append(round(time.monotonic() - began, 2))
        given(all(job.poll() is None for job in jobs), "a job does not wait for its page")
    finally:
        for job in jobs:
            job.kill()
    promise(
        min(took) < 3 * TIMEOUT,
        f"two mkdirs in another directory took {took} s, with a timeout of {TIMEOUT} s and sound metadata nodes",
    )
    print("held", took)
