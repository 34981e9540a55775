"""Owed (s3.md, "prefix"): another client that was writing a file in a pruned prefix makes it again for its save.

Instead, its close says "not found", and the bytes are gone, if the file has been open for longer than the retention period, and
its prefix was pruned once that long ago, and once more lately.

With CONTROL=1 the neighbour is not deleted the second time.
"""

import os
import subprocess

import boto3
import fsspec
from rig import BINARY, Cluster, given, promise, within

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1, "--retention", "8s") as c:
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"]
    serving = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint, key = serving.stdout.readline().strip(), c.json("s3", "key", "create")
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
        s3 = boto3.client("s3", "us-east-1", endpoint_url=endpoint, **keys)
        c.run("mkdir", "/data"), s3.put_object(Bucket="data", Key="p/neighbour", Body=b"1")
        fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
        fs.sync(), (file := fs.open("/data/p/result", "wb")).write(b"a long job's result")
        s3.delete_object(Bucket="data", Key="p/neighbour"), s3.put_object(Bucket="data", Key="p/neighbour", Body=b"2")
        c.run("put", "-", "/other", data=b"x"), c.run("rm", "/other")
        given(b"size" in c.run("history", "/other", "--json"), "the removed file has no history")
        given(within(60, lambda: b"size" not in c.attempt("history", "/other", "--json").stdout), "nothing was pruned")
        if os.environ.get("CONTROL") != "1":
            s3.delete_object(Bucket="data", Key="p/neighbour")
        try:
            file.close()
        except OSError as error:
            promise(False, f"the close raised {error!r}")
        promise(c.run("cat", "/data/p/result") == b"a long job's result", "other bytes were saved")
    finally:
        serving.kill()
