#!/usr/bin/env python3
"""`admin retire-region --cancel` lets a region take writes again, and the command that was retiring it then retires it anyway.

Owed: a file that was saved after the check is not given up unlisted. The first command is paused here, as a long check would hold it.
"""
import os, signal, subprocess
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    # With a file that cannot be copied, the command waits for its whole timeout.
    c.kill(*[node["name"] for node in c.nodes(region="east", role="storage")])
    c.run("put", "-", "/early", data=os.urandom(5000), region="west")
    first = subprocess.Popen([BINARY, "admin", "retire-region", "west", "--lose-files", "--timeout", "10s"], env=c.env())
    try:
        given(within(60, lambda: b"is being retired" in c.run("status")), "the retirement did not begin")
        first.send_signal(signal.SIGSTOP)
        if c.attempt("admin", "retire-region", "west", "--cancel").returncode != 0:
            leave(0, "it was too late to cancel")
        first.send_signal(signal.SIGCONT)
        first.wait()
    finally:
        first.kill()
    promise("west" in [region["name"] for region in c.json("status")["regions"]], "west was retired after that had been cancelled")
