"""Owed (P4): a retried put does not apply twice.

Instead, it does if the key's directory has been moved meanwhile, or a quota has purged the version that the first try saved.

With CONTROL=1 those come once the call has returned.
"""

import os

from botocore.exceptions import ClientError
from rig import Cluster, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    other, s3 = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "-p", "/data/batch", "/data/quota"), c.run("quota", "set", "/data/quota", "--bytes", "1MB")

    def put(name: str, body: bytes, meanwhile, **conditions) -> None:
        losses.append((lambda: None) if CONTROL else meanwhile)
        try:
            s3.put_object(Bucket="data", Key=name, Body=body, **conditions)
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"the put of {name} was saved, and ends in {error.response['Error']['Code']}")
        if CONTROL:
            meanwhile()

    put("batch/job", b"once", lambda: c.run("mv", "/data/batch", "/data/taken"))
    broken += ["one put has left two jobs"] if c.attempt("cat", "/data/batch/job").returncode == 0 else []
    update = lambda: [other.put_object(Bucket="data", Key="quota/state", Body=b"%d" % n * 300_000) for n in range(2, 6)]
    put("quota/state", b"1" * 300_000, update)
    broken += ["state 1 is back after state 5"] if c.run("cat", "/data/quota/state")[:1] != b"5" else []
    promise(not broken, "; ".join(broken))
