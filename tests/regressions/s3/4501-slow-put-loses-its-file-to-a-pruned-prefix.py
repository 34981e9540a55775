"""Owed (s3.md, "prefix"): another client that was writing a file in a pruned prefix makes it again for its save.

Instead, a `put` from a pipe that outlasted the retention period said "not found", and its bytes were gone.
"""

import subprocess

from rig import BINARY, Cluster, given, promise, within
from s3_rig import connect, gateway

FLAGS = "--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1, "--retention", "5s"

with Cluster(*FLAGS) as c, gateway(c) as endpoint:
    s3 = connect(endpoint, c.json("s3", "key", "create"))
    c.run("mkdir", "/data"), s3.put_object(Bucket="data", Key="p/neighbour", Body=b"1")
    command = [BINARY, "put", "-", "/data/p/result"]
    put = subprocess.Popen(command, env=c.env(), stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    # More than a pipe holds, so the command has begun its file.
    put.stdin.write(result := b"x" * 200_000), put.stdin.flush()
    s3.delete_object(Bucket="data", Key="p/neighbour")
    c.run("put", "-", "/other", data=b"x"), c.run("rm", "/other")
    given(within(60, lambda: b"size" not in c.attempt("history", "/other", "--json").stdout), "nothing was pruned")
    _, said = put.communicate()
    promise(put.returncode == 0 and c.run("cat", "/data/p/result") == result, f"the put said {said}")
