"""Owed (Y1; python.md: "A path that exists letter for letter, such as `part[1]`, is a pattern only to `glob`"): `put` copies in the file or
the tree that it is given.

Instead it takes its local path for a pattern, uploads `run1` in place of `run[1]`, and succeeds.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    os.environ.update(c.env())
    fs = fsspec.filesystem("tidewater")
    wanted = "run(1)" if CONTROL else "run[1]"
    for name in wanted, "run1":
        (c.root / name).mkdir()
        (c.root / name / "weights").write_text(name)
    fs.put(str(c.root / wanted), "/archive", recursive=True)
    got = c.attempt("cat", "/archive/weights").stdout.decode()
    promise(got == wanted, f"the put of {wanted} succeeded, and saved the weights of {got}")
