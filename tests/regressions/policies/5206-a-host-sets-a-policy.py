"""Owed (J9, X3): only an `admin` sets or removes a policy.

Instead, any credential that may act as root could, so a compute node could put an expiry on `/`.
"""

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/keep")
    c.run("policy", "set", "/keep", "--expire-after", "never")
    before = c.json("policy", "list")
    for role in "host", "user:0:0":
        c.run("issue", c.dir, role, credential := c.root / f"{role[:4]}.toml")
        for change in ["set", "/", "--expire-after", "1d"], ["set", "/", "--regions", "none"], ["remove", "/keep"]:
            done = c.attempt("--cluster", credential, "policy", *change)
            promise(done.returncode == 1, f"`policy {' '.join(change)}` as {role} exits with {done.returncode}")
    promise(c.json("policy", "list") == before, "the policies have changed")
