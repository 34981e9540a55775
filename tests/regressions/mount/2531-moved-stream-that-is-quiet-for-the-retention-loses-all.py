"""Owed (M3; semantics.md: "A stream follows its file when that is moved"): all that a job prints arrives in its file, wherever that has been moved.

Instead a stream looks for its file only at its next save. If the job prints nothing for a retention period after another client's move, the trail has been
pruned, the save gets ESTALE and the stream ends. The job exits with 0. In the control the jobs are as quiet, but the move comes just before their last line.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16, "--retention", "5s") as c:
    m, jobs = c.mount(), {}
    # Another client cannot move a stream that has created or emptied its file.
    c.run("put", "-", "/out")
    for name, redirection in ("out", "| dd conv=notrunc bs=64 status=none of="), ("log", ">> "):
        jobs[name] = subprocess.Popen(
            ["sh", "-c", f'(echo one; read go; echo two) {redirection}"$0"', m / name], stdin=subprocess.PIPE
        )
        given(within(15, lambda: c.attempt("cat", f"/{name}").stdout == b"one\n"), "the first line was not saved")
        if not CONTROL:
            c.run("mv", f"/{name}", f"/{name}.1")
    time.sleep(30)
    for name, job in jobs.items():
        if CONTROL:
            c.run("mv", f"/{name}", f"/{name}.1")
        job.communicate(b"\n")
    saved = lambda: {name: c.run("cat", f"/{name}.1") for name in jobs}
    promise(
        within(10, lambda: set(saved().values()) == {b"one\ntwo\n"}),
        f"the jobs exited with {[it.returncode for it in jobs.values()]}, and their files have {saved()}",
    )
