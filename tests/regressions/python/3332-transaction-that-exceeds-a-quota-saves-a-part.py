"""Owed (Y12, Y7; python.md, limits.md): a transaction saves no file unless all can be saved, but for a kill, an outage or another writer
between two saves.

Instead, one that cannot fit in its quota replaces its first files and then raises, which leaves a mix of two runs. So does one
with an append to a private log that had been rotated before the transaction's end.

With CONTROL=1 the quota is large, and the log stays.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice"), c.run("mkdir", "-m", "777", "/quota", "/logs")
    c.run("quota", "set", "/quota", "--bytes", "1GB" if CONTROL else "1MB")
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.root / "alice")), []
    try:
        with fs.transaction:
            for part in range(5):
                fs.pipe_file(f"/quota/part-{part}", bytes(300_000))
    except OSError as error:
        broken += [f"{error}, and yet {saved} are saved"] if (saved := fs.find("/quota")) else []
    fs.pipe_file("/logs/log", b"1\n"), fs.chmod("/logs/log", 0o600)
    try:
        with fs.transaction:
            fs.pipe_file("/logs/result", b"42")
            with fs.open("/logs/log", "ab") as log:
                log.write(b"2\n")
            if not CONTROL:
                c.run("mv", "/logs/log", "/logs/log.1"), c.run("touch", "/logs/log"), c.run("chmod", "666", "/logs/log")
    except OSError as error:
        broken += [f"{error}, and yet the result is saved"] if fs.exists("/logs/result") else []
    promise(not broken, "; ".join(broken))
