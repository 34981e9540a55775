"""Owed (H1, H2): within the retention period `restore` brings back the last replaced version of a file, and `--at` reads what it lists.

Instead a write that needs room in a quota erases that version unasked, seconds after it was replaced. Here a job has replaced its good checkpoint by
a bad one and written one more file. `ls --at` still lists the good one, and nothing can read or restore it. Refusing the write would keep the promise.
"""

import datetime
import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
GOOD = b"good" * 100_000

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/job"), c.run("quota", "set", "/job", "--bytes", 2_000_000 if CONTROL else 1_000_000)
    c.run("put", "-", "/job/checkpoint", data=GOOD)
    time.sleep(2)
    then = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(2)
    c.run("put", "--replace", "-", "/job/checkpoint", data=b"NaN " * 100_000)
    given(c.run("cat", "--at", then, "/job/checkpoint") == GOOD, "the past cannot be read to begin with")
    wrote = c.attempt("put", "-", "/job/crash-dump", data=b"x" * 400_000)
    given(wrote.returncode in (0, 1), f"the put gave {wrote.stderr}")
    time.sleep(5)
    listed = [(it["path"], it["size"]) for it in c.json("ls", "--at", then, "/job")]
    read, restored = (
        c.attempt("cat", "--timeout", "5s", "--at", then, "/job/checkpoint"),
        c.attempt("restore", "/job/checkpoint"),
    )
    promise(
        read.stdout == GOOD and c.run("cat", "/job/checkpoint") == GOOD,
        f"with 24 h of retention, `ls --at` lists {listed}; `cat --at` exits with {read.returncode} {read.stderr}; "
        f"`restore` exits with {restored.returncode} {restored.stderr}",
    )
    print("held")
