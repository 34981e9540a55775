"""Owed (G6, G10): a key lasts until it is revoked or its credential ends, and an upload until it is abandoned.

Instead, an expiry on `/` removed them with all other files, since the gateways keep them below `/.s3`.
"""

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("s3", "key", "create"), c.run("policy", "set", "/", "--expire-after", "2s")
    for name in "/first", "/second":  # both are younger than the key
        c.run("put", "-", name, data=b"scratch")
        given(within(30, lambda: c.attempt("stat", name).returncode == 1), "nothing expires")
    promise(c.json("s3", "key", "list"), "the key has expired")
