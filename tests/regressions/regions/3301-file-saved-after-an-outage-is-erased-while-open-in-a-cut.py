"""Owed (W4, M7, P3, P5a, P9): a quota purges nothing that is open, a reader keeps the version that it opened, and nothing
expires because of an outage.

Instead, a file that a job in west saves just after an outage of the primary is dated ahead by that outage. If west is then cut off, the
primary takes it for a file that west has never heard of, and a quota erases it. West's reader gets EIO.

CONTROL=1 leaves the outage out.
"""

import contextlib
import os
import subprocess
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(8_000_000)
VOTERS = ["east-meta-1", "east-meta-2"]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 9_000_000)
    west = c.mount("west")
    job = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), region="west")
    job.pipe_file("/q/progress", b"1")
    if not CONTROL:
        c.kill(*VOTERS)
        for _ in range(25):  # How long the outage lasts. The job goes on trying.
            with contextlib.suppress(OSError):
                job.pipe_file("/q/progress", b"2")
            time.sleep(1)
        c.start(*VOTERS)
    given(within(30, lambda: c.attempt("sync", region="west").returncode == 0), "west does not follow")
    job.pipe_file("/q/input", DATA)
    reader = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read _; exec timeout -s KILL 20 cat <&3', west / "q/input"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    given(reader.stdout.readline(), "the file cannot be opened")
    time.sleep(2)
    c.dev("cut", "west")
    c.run("rm", "/q/input")
    wrote = c.attempt("put", "--timeout", "15s", "-", "/q/output", data=DATA[:2_000_000])  # It may be refused.
    time.sleep(12)  # How long the cut lasts.
    c.dev("heal"), c.run("sync", region="west")
    time.sleep(15)  # Purged blocks are erased in the background.
    read, error = reader.communicate(b"\n")
    promise(
        read == DATA,
        f"the put exited with {wrote.returncode}. The reader then got {len(read)} of {len(DATA)} bytes, and {error}",
    )
    print("held")
