#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the next mount saves the logs that an earlier one has left, ahead of any new lines.

Instead a line that came while the mount was still taking them up went before them. A mount that is stopped at once must leave them all, too.
"""
from rig import *

NAMES = [f"log{it}" for it in range(40)]
JOB = """import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b'1' * 3000)"""

def mount(timeout="6s"):
    """Unlike the rig's, this returns the moment that the mount is there."""
    (point := c.root / f"mnt{len(c.mounts)}").mkdir()
    command = [BINARY, "mount", "--spool", spool, "--timeout", timeout, point]
    c.mounts[point] = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    given(c.mounts[point].stdout.readline(), "the mount did not come up")
    return point

def stop(point):
    c.mounts[point].terminate(), c.mounts[point].wait()

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    (spool := c.root / "spool").mkdir()
    first, storage = mount(), [it["name"] for it in c.nodes(role="storage")]
    [(first / name).write_text("0") for name in NAMES]
    c.kill(*storage)
    jobs = [subprocess.Popen([sys.executable, "-IS", "-c", JOB, first / name]) for name in NAMES]
    given(not any([job.wait() for job in jobs]), "a job failed")
    stop(first), stop(mount())
    promise((left := len([*spool.glob("*.note")])) == len(NAMES), f"only {left} of {len(NAMES)} logs are left in the spool")
    c.start(*storage)
    last = mount("60s")
    for name in NAMES:
        subprocess.run(["sh", "-c", f"printf 2 >> {last / name}"], check=True)
    given(within(90, lambda: not any(spool.glob("tidewater-pending-*"))), "a log is still pending")
    wrong = [name for name in NAMES if (last / name).read_bytes() != b"0" + b"1" * 3000 + b"2"]
    promise(not wrong, f"these logs lack a line, or have theirs in the wrong order: {wrong}")
