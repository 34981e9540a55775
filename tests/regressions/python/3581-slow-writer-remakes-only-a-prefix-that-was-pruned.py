"""Owed (s3.md, "prefix"): a writer that outlasts the retention makes its pruned prefix again, and no other directory.

Instead, its close said "not found" also if the prefix, of two directories, was pruned only once and that long ago.
"""

import fsspec
from rig import Cluster, given, promise, within
from s3_rig import connect, gateway

SHAPE = "--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1, "--retention", "4s"

with Cluster(*SHAPE) as c, gateway(c) as endpoint:
    s3 = connect(endpoint, c.json("s3", "key", "create"))
    c.run("mkdir", "-p", "/data/made")
    for key in "pruned/below/neighbour", "moved/neighbour":
        s3.put_object(Bucket="data", Key=key, Body=b"1")
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    files = {name: fs.open(f"/data/{name}/result", "wb") for name in ("pruned/below", "moved", "made")}
    s3.delete_object(Bucket="data", Key="pruned/below/neighbour")
    c.run("mv", "/data/moved", "/elsewhere"), c.run("rmdir", "/data/made")
    c.run("put", "-", "/other", data=b"x"), c.run("rm", "/other")
    given(within(60, lambda: b"size" not in c.attempt("history", "/other", "--json").stdout), "nothing was pruned")
    saved = []
    for name, file in files.items():
        try:
            file.write(b"result"), file.close(), saved.append(name)
        except FileNotFoundError:
            promise(not fs.exists(f"/data/{name}"), f"{name} was made again, for no file")
    promise(saved == ["pruned/below"], f"the files in {saved} were saved")
    s3.delete_object(Bucket="data", Key="pruned/below/result")
    promise(fs.ls("/data") == [], "the prefix is no longer pruned with its last object")
