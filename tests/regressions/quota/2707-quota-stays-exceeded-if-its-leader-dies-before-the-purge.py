"""Owed (W1): no client takes a directory beyond its quota. It is exceeded only "for the moment between a write and the purge that follows it".

Instead, if the node that has logged such a write dies in that moment, the retry succeeds and nothing is purged. The quota stays exceeded,
and a `restore` then makes its live files nearly twice the limit.

CONTROL=1 kills it only after the write has been answered.
"""

import os
import signal
import subprocess
import time

import fsspec
from rig import BINARY, Cluster, given, promise

CONTROL, LIMIT = os.environ.get("CONTROL") == "1", 1000

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    (source := c.root / "source").write_bytes(bytes(900))
    for top in (f"/q{n}" for n in range(5)):
        c.run("mkdir", top), c.run("quota", "set", top, "--bytes", LIMIT)
        c.run("put", source, f"{top}/old"), c.run("rm", f"{top}/old"), time.sleep(4)
        leader = c.nodes(name=c.json("status")["shards"][0]["leader"])[0]
        put = subprocess.Popen([BINARY, "put", source, f"{top}/new"], env=c.env())
        while not fs.exists(f"{top}/new"):
            given(put.poll() in (None, 0), "the put failed")
        if CONTROL:
            put.wait()
        os.kill(leader["pid"], signal.SIGKILL)
        given(put.wait() == 0, "the put failed")
        time.sleep(3), c.start(leader["name"])
        c.attempt("restore", f"{top}/old")
        live = fs.du(top)
        promise(live <= LIMIT, f"the files below {top} have {live} bytes, and its quota is {LIMIT}")
    print("held")
