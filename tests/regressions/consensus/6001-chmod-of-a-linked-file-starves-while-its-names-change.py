"""Owed (Q2, V2): load alone gets no write refused or left unknown, and a change of attributes reaches all of a file's names.

64 callers each have a hard link of one file, and each renames its own link, one call at a time. A `chmod` of that file,
with the default timeout, ends as unknown. It needs a lock on every name, learns the names in one turn, gives its locks up, and
finds other names in its next turn, for as long as the renames go on.

CONTROL=1 has the same callers rename the links of another file.
"""

# Needs 12 cores, since 64 callers rename without a pause.
import os
import threading
import time
from datetime import timedelta

from rig import Cluster, promise, within
from tidewater._native import Client

CALLERS = 64
BUSY = "/other" if os.environ.get("CONTROL") else "/file"


def rename_own_link(caller):
    client = Client(str(c.dir / "cluster.toml"), "east", timedelta(seconds=30), None, None)
    while not stop.is_set():
        turn = renames[caller]
        client.rename(f"/job-{caller}/{turn}", f"/job-{caller}/{turn + 1}", True)
        renames[caller] += 1


with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    for path in ("/file", "/other"):
        c.run("put", "-", path, data=b"shared")
        c.run("ln", path, f"{path}-again")
    for caller in range(CALLERS):
        c.run("mkdir", f"/job-{caller}")
        c.run("ln", BUSY, f"/job-{caller}/0")
    stop, renames = threading.Event(), [0] * CALLERS
    jobs = [threading.Thread(target=rename_own_link, args=(it,), daemon=True) for it in range(CALLERS)]
    for job in jobs:
        job.start()
    # On a busy machine some callers may be starved. The `chmod` is owed its answer beside the others all the same.
    within(120, lambda: min(renames) > 1)
    before, began = sum(renames), time.monotonic()
    done = c.attempt("chmod", "600", "/file")
    took, meanwhile = time.monotonic() - began, sum(renames) - before
    promise(all(job.is_alive() for job in jobs), "a rename has failed with no fault")
    stop.set()
    for job in jobs:
        job.join()
    print(f"chmod exited with {done.returncode} after {took:.1f} s, in which {meanwhile} renames succeeded")
    promise(done.returncode == 0, done.stderr.decode().strip())
    print("the promise holds")
