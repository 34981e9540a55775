"""Owed (L3, D2): a connection on a read-only mount sees later commits, as one alone does since 3187.

Instead, with two such processes, each query of both takes long and ends in "locking protocol", once a writer has reset the log.
CONTROL=1: one reader.
"""

import os
import subprocess
import sys

from rig import Cluster, promise
from sqlite_rig import make

ADD = "pragma synchronous = full; update t set n = n + 1"
RUN = "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); os._exit(0)"
ASK = "import sqlite3, sys, sqlite_rig\ndb = sqlite3.connect(sys.argv[1], uri=True)\nfor _ in sys.stdin: print(sqlite_rig.total(db), flush=True)"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    path, uri = c.mount() / "db", f"file:{c.mount('east', '--read-only')}/db?mode=ro"
    make(path, "wal")
    env = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    count = 1 if os.environ.get("CONTROL") == "1" else 2
    readers = [
        subprocess.Popen([sys.executable, "-c", ASK, uri], stdin=-1, stdout=-1, bufsize=0, env=env)
        for _ in range(count)
    ]
    for sum_, more in (100, ""), (200, "pragma wal_checkpoint(truncate)"):
        subprocess.run([sys.executable, "-c", RUN, path, f"{ADD}; {more}"], check=True)
        for reader in readers:
            reader.stdin.write(b"\n")
        got = [reader.stdout.readline().decode().strip() for reader in readers]
        promise(set(got) == {str(sum_)}, f"with no writer alive, the queries gave {got} for {sum_}")
