"""Owed (M3; semantics.md: "A stream follows its file when that is moved"): all that a job prints arrives in its file, wherever that has been moved.

Instead, if another client moves the file and removes the directory that it was in, the next save gets ENOENT and ends the stream. The job exits with 0.
The control leaves the old directory.
"""

import os
import subprocess

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    m, jobs = c.mount(), {}
    c.run("mkdir", "/scratch", "/results")
    # Another client cannot move a stream that has created or emptied its file.
    c.run("put", "-", "/scratch/out")
    for name, redirection in ("out", "| dd conv=notrunc bs=64 status=none of="), ("log", ">> "):
        jobs[name] = subprocess.Popen(
            ["sh", "-c", f'(echo one; read go; echo two) {redirection}"$0"', m / "scratch" / name],
            stdin=subprocess.PIPE,
        )
        given(
            within(25, lambda: c.attempt("cat", f"/scratch/{name}").stdout == b"one\n"), "the first line was not saved"
        )
        c.run("mv", f"/scratch/{name}", "/results/")
    if not CONTROL:
        c.attempt("rmdir", "/scratch")
    for job in jobs.values():
        job.communicate(b"\n")
    saved = lambda: {name: c.run("cat", f"/results/{name}") for name in jobs}
    promise(
        within(10, lambda: set(saved().values()) == {b"one\ntwo\n"}),
        f"the jobs exited with {[it.returncode for it in jobs.values()]}, and their files have {saved()}",
    )
