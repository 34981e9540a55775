"""Owed (Y11, X2; 3032 and security.md): bytes that are written under the umask 077 do not enter a more open file that has taken their name.

Instead, they do if the file was opened while its region was cut off, however soon the cut ends. The stranger reads them.

With CONTROL=1 there is no cut.
"""

import os

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice"), c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    c.run("mkdir", "-m", "777", "/scratch"), c.run("sync", region="west")
    fs = fsspec.filesystem("tidewater", cluster=str(c.root / "alice"), region="west")
    eve = ("--cluster", c.root / "eve")
    fs.ls("/scratch"), os.umask(0o077)
    if not CONTROL:
        c.dev("cut", "west")
        given(
            within(30, lambda: c.attempt("mkdir", "-p", "/probe", region="west").returncode == 69),
            "the cut was not noticed",
        )
    try:
        files = {"/scratch/result": fs.open("/scratch/result", "wb")}
    except OSError:
        files = {}
    c.dev("heal")
    given(within(60, lambda: c.attempt("mkdir", "-p", "/healed", region="west").returncode == 0), "the cut did not end")
    leaked = []
    for path, file in files.items():
        c.run(*eve, "touch", path), c.run(*eve, "chmod", "666", path)
        try:
            file.write(b"secret"), file.close()
        except OSError:
            pass
        leaked += [path] if c.attempt(*eve, "cat", path).stdout else []
    promise(not leaked, f"a stranger reads what was written under the umask 077 in {leaked}")
