#!/usr/bin/env python3
"""Owed (M7; semantics.md on `tail -F`): `tail -F` opens the name again after a rewrite, and goes on.

Instead, one that the writer of a log has started prints old bytes again and misses the new line, once another machine has
emptied the log and the writer has added that line. CONTROL=1 starts it before the log is opened.
"""

import os
import signal
import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here, there, out = c.mount(), c.mount(), c.root / "out"
    c.run("put", "-", "/log", data=b"before\n")
    out.touch()
    steps = ["exec 3>>log", f"tail -F log >{out} 2>&1 & until [ -s {out} ]; do sleep 0.1; done"]
    steps = steps[:: -1 if os.environ.get("CONTROL") else 1] + ["read go", "echo after >&3", "sync log", "read end"]
    job = subprocess.Popen(["bash", "-c", "; ".join(steps)], cwd=here, stdin=-1, bufsize=0, start_new_session=True)
    try:
        given(within(20, lambda: "before" in out.read_text()), "tail did not start")
        (there / "log").write_text("")
        job.stdin.write(b"\n")
        promise(within(30, lambda: "after" in out.read_text()), f"tail said {out.read_text()!r}")
        print("held")
    finally:
        os.killpg(job.pid, signal.SIGKILL)
