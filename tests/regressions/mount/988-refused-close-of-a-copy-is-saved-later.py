#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): no close gives EROFS for appends that are yet to be saved, and those are saved once.

Instead one did if its writer had another copy of the descriptor, as under `exec 3>> log; command >&3`.
"""
import errno
from rig import *

WRITER = """import os, sys
os.write(1, b"1" * 3000)
try:
    os.close(1)
except OSError as error:
    os._exit(error.errno)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    lines = {"copy": 'exec 3>> copy; "$0" -c "$1" >&3', "last": '"$0" -c "$1" >> last'}
    [(mount / name).write_text("0") for name in lines]
    c.kill(*storage)
    jobs = {name: subprocess.Popen(["bash", "-c", line, sys.executable, WRITER], cwd=mount) for name, line in lines.items()}
    codes = {name: job.wait() for name, job in jobs.items()}
    promise(set(codes.values()) == {errno.ETIMEDOUT}, f"the writers ended with {codes}")
    c.start(*storage)
    given(within(90, lambda: not any(c.root.glob("tidewater-pending-*"))), "a log is still pending")
    wrong = [name for name in codes if c.run("cat", f"/{name}") != b"0" + b"1" * 3000]
    promise(not wrong, f"these logs were not saved once: {wrong}")
