"""Owed (M3, M25, E6; semantics.md "When a save fails"): in an outage a log's lines wait in the spool, `close` gives `ETIMEDOUT`,
and they are saved once the outage is over, "so a writer that repeats its lines gets them twice".

Instead one later write that finds the spool full, by any process, ends the whole log. The lines that other writers had left waiting, which
were safe in the spool, are never appended. If the outage goes on, their unfinished version is evicted too, and they are lost. Needs root, for a tmpfs.
"""

import errno
import os
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
JOB = """
import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True); input()
os.write(log, b"the job's result\\n")
try: os.close(log)
except OSError as error: sys.exit(error.errno)
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c:
    spool = c.root / "spool"
    spool.mkdir()
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", spool]).returncode == 0,
        "cannot mount a tmpfs",
    )
    try:
        mount = c.mount("east", "--spool", spool, "--timeout", "3s")
        c.run("put", "-", "/log", data=b"first\n")
        job = subprocess.Popen(
            [sys.executable, "-c", JOB, mount / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        job.stdout.readline()
        other = subprocess.Popen(
            ["dd", f"of={mount}/log", "bs=64k", "oflag=append", "conv=notrunc"],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        given(within(10, lambda: os.readlink(f"/proc/{other.pid}/fd/1").endswith("/log")), "dd did not open the log")
        voters = [n["name"] for n in c.nodes(role="meta")][:2]
        c.kill(*voters)
        time.sleep(4)
        job.communicate(b"\n")
        given(job.returncode == errno.ETIMEDOUT, f"the job's close gave {job.returncode}")
        said = other.communicate(b"chatter\n" * ((1 if CONTROL else 48) << 17))[1].decode().splitlines()[0]
        time.sleep(12)
        c.start(*voters)
        c.run("admin", "wait-healthy", "--timeout", "60s")
        arrived = within(30, lambda: b"the job's result\n" in c.run("cat", "/log"))
        kept = b"the job's result\n" in c.attempt("cat", "--unfinished", "/log").stdout
        promise(
            arrived,
            f"the line whose close gave ETIMEDOUT was never appended, and is {'only in an' if kept else 'in no'} unfinished version. The other writer heard: {said}",
        )
    finally:
        subprocess.run(["umount", "-l", spool])
