"""Owed (Y12): a transaction saves no file unless all their names can be taken.

Instead, if a file's directory is reached by a symbolic link (`latest -> run1`), and that directory is renamed or removed while the
block runs, the transaction saves the files before that one, and then raises `FileNotFoundError`.

With CONTROL=1 the file is written to the directory by its own name.
"""

import os

import fsspec
from rig import Cluster, given, promise

DIRECTORY = "/data/run1" if os.environ.get("CONTROL") == "1" else "/data/latest"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    c.run("mkdir", "-p", "/data/run1"), c.run("ln", "-s", "run1", "/data/latest")
    c.run("put", "-", "/data/index", data=b"old"), fs.sync()
    written = False
    try:
        with fs.transaction:
            for path in ("/data/index", f"{DIRECTORY}/part"):
                with fs.open(path, "wb") as file:
                    file.write(b"new")
            c.run("mv", "/data/run1", "/data/archived")
            written = True
    except FileNotFoundError as error:
        given(written, f"the block itself failed: {error}")
        index = c.run("cat", "/data/index")
        promise(index == b"old", f"the transaction raised {error!r}, and has replaced /data/index with {index}")
    else:
        promise(c.run("cat", "/data/archived/part") == b"new", "the transaction returned, and a file is missing")
