"""Owed (python.md: in a transaction "None is saved unless the bytes of all are stored and all their names can be taken"; limits.md: "It checks all
its files before it saves one"): only a kill, an outage or another writer leaves some of its files saved.

Instead an append is checked as if it replaced its file. So if it goes to a file with two names, or to one that the user may not write, the files
before it are saved, and then it fails.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml")
    fs.pipe({"/job/state": b"old", "/job/journal": b"1\n"})
    if not CONTROL:
        c.run("ln", "/job/journal", "/job/journal.backup")
    try:
        with fs.transaction:
            fs.pipe("/job/state", b"new")
            with fs.open("/job/journal", "ab") as journal:
                journal.write(b"2\n")
    except OSError as error:
        promise(
            fs.cat("/job/state") == b"old",
            f"the transaction failed with no fault and no other writer ({error}), and its first file is saved",
        )
