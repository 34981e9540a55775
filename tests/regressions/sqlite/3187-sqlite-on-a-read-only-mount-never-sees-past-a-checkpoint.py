#!/usr/bin/env python3
"""Owed (L3, P7b): a grant shows the newest version.

Instead: a connection that may not write a WAL database's index gives old rows for good, once a writer has reset the log.

With CONTROL=1 it connects anew for each query.
"""

import os
import sqlite3
import subprocess
import sys

from rig import Cluster, promise
from sqlite_rig import make, total

ADD = "pragma synchronous = full; update t set n = n + 1"
RUN = "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); os._exit(0)"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    path, uri = c.mount() / "db", f"file:{c.mount('east', '--read-only')}/db?mode=ro"
    make(path, "wal")
    db = sqlite3.connect(uri, uri=True)
    for sum_, more in (100, ""), (200, "pragma wal_checkpoint(truncate)"), (400, f"pragma wal_checkpoint; {ADD}"):
        subprocess.run([sys.executable, "-c", RUN, path, f"{ADD}; {more}"], check=True)
        if os.environ.get("CONTROL") == "1":
            db.close()
            db = sqlite3.connect(uri, uri=True)
        promise((got := total(db)) == sum_, f"the query gave {got} for {sum_}")
