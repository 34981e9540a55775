"""Owed (S2): after `sync --contents` the region can read the files that it is to keep, or the command has said that it cannot.

Instead, it exits with 0 and says nothing of a lost file that only this region kept. CONTROL=1 loses no block.
"""

import os

from rig import Cluster, given, promise

DATA = os.urandom(50_000)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("put", "-", "/scratch/file", data=DATA, region="west")
    if not os.environ.get("CONTROL"):
        nodes = [f"west-storage-{n}" for n in (1, 2, 3)]
        c.kill(*nodes)
        files = [it for node in nodes for it in (c.dir / "data" / node).rglob("*") if it.is_file()]
        blocks = [it for it in files if DATA[:64] in it.read_bytes()]
        given(blocks, "no block was found")
        for block in blocks:
            block.unlink()
        c.start(*nodes)
    is_read = c.attempt("cat", "/scratch/file", "--timeout", "10s", region="west").stdout == DATA
    done = c.attempt("sync", "--contents", region="west")
    promise(is_read or done.returncode or done.stderr, "the file cannot be read, and `sync --contents` says nothing")
