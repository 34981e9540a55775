#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the lines of a job that exits in an outage are saved after it, whatever other writers of its log were told.

Instead they were lost if the thread that wrote them had ended, and another process's `fsync` had failed.
"""
import errno
from rig import *

JOB = """import os, sys, threading
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
writer = threading.Thread(target=os.write, args=(fd, b'1' * 3000))
writer.start(), writer.join()
while os.path.exists(f"/proc/self/task/{writer.native_id}"): pass
print(flush=True), sys.stdin.read()"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    (mount / "log").write_text("0")
    c.kill(*storage)
    job = subprocess.Popen([sys.executable, "-c", JOB, mount / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(job.stdout.readline(), "the job failed")
    other = os.open(mount / "log", os.O_WRONLY | os.O_APPEND)
    os.write(other, b"2")
    for call in os.fsync, os.close:
        try:
            call(other), given(False, "a save succeeded without storage")
        except OSError as error:
            promise(error.errno == errno.ETIMEDOUT, f"a line that is yet to be saved got {error}")
    job.communicate(), c.start(*storage)
    given(within(90, lambda: not any(c.root.glob("tidewater-pending-*"))), "a log is still pending")
    promise((found := c.run("cat", "/log")) == b"0" + b"1" * 3000 + b"2", f"the job exited with {job.returncode}, and the log has {len(found)} bytes")
