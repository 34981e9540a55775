"""Owed (Y12; limits.md): a transaction saves no file unless all can be saved, but for a kill, an outage or another writer.

Instead one saves some files and then raises EDQUOT, if it begins with an append that takes the room of a removed file,
and a later save needs the room of the last earlier version of the file that was appended to. So does one that
replaces a file twice and needs the room of its present version, which a snapshot keeps.

With CONTROL=1 the quota is large.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c:
    fs, broken = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), ""
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", "1GB" if CONTROL else "1MB")
    for name, kb in ("removed", 350), ("log", 500), ("log", 100):
        fs.pipe_file(f"/q/{name}", bytes(1000 * kb))
    fs.rm("/q/removed")
    try:
        with fs.transaction:
            with fs.open("/q/log", "ab") as log:
                log.write(bytes(100_000))
            fs.pipe_file("/q/result", bytes(400_000))
    except OSError as error:
        broken = f"{error}, and yet the log has grown" if fs.size("/q/log") != 100_000 else ""
    promise(not broken, broken)

    c.run("mkdir", "/kept"), c.run("quota", "set", "/kept", "--bytes", "1GB" if CONTROL else "1MB")
    fs.pipe_file("/kept/a", bytes(600_000)), fs.create_snapshot("/kept", "keeper")
    try:
        with fs.transaction:
            fs.pipe_file("/kept/a", bytes(10_000)), fs.pipe_file("/kept/a", bytes(500_000))
    except OSError as error:
        promise(fs.size("/kept/a") == 600_000, f"{error}, and yet the file has been replaced")
