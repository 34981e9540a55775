"""Owed (J7, policies.md): a `touch` begins the time again. By on-the-mount.md, `utime` waits for the primary and gives "the change, or a no".

Instead, a mount keeps the `touch` to itself while any process there has unsaved changes to the file, as a job with a mapped array or
database has for as long as it runs. `touch` succeeds every second and `stat` shows the new time, yet the file is removed within a second
of the last one, and the job's close then fails. A `chmod` or `setfattr` in its place does keep the file, which is what CONTROL=1 does.
"""

import contextlib
import mmap
import os
import subprocess
import time

from rig import Cluster, promise

LIFETIME = 8
KEEP = ["chmod", "600"] if os.environ.get("CONTROL") else ["touch", "-c"]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--expire-after", f"{LIFETIME}s")
    path = c.mount() / "scratch/array"
    c.run("put", "-", "/scratch/array", data=bytes(100_000))
    is_there = lambda: c.attempt("stat", "/scratch/array").returncode != 1
    with (
        contextlib.suppress(OSError),
        open(path, "r+b") as file,
        mmap.mmap(file.fileno(), 0) as array,
    ):  # the close fails if it has gone
        array[:6] = b"result"
        began = touched = time.monotonic()
        while time.monotonic() - began < 2.5 * LIFETIME and is_there():
            if subprocess.run([*KEEP, path]).returncode == 0 and is_there():
                touched = time.monotonic()
            time.sleep(1)
        age = time.monotonic() - touched
    promise(
        is_there() or age >= LIFETIME,
        f"the file was removed within {age:.1f} s of a `{KEEP[0]}`, under an expiry of {LIFETIME} s",
    )
