"""Owed (P4): a retry whose first try never arrived takes effect, and one whose first try did changes nothing.

It guards the fixes of 3521 and 3522, which could refuse too much, and tries their other cases.
"""

import os

from rig import Cluster, promise
from s3_rig import balancer, connect, gateway

os.umask(0o022)


def as_second_try(request, **_) -> None:
    del request.headers["amz-sdk-request"]
    request.headers["amz-sdk-request"] = "attempt=2; max=3"


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    s3, late, lossy = connect(endpoint, key), connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=2)
    late.meta.events.register("before-send.s3", as_second_try)
    c.run("mkdir", "-p", "/data/queue", "/data/a/b")
    put = lambda client, name, body=b"x": client.put_object(Bucket="data", Key=name, Body=body)
    delete = lambda client, name: client.delete_object(Bucket="data", Key=name)

    def expect(name: str, wanted: bool, case: str) -> None:
        listed = s3.list_objects_v2(Bucket="data", Prefix=name).get("Contents", [])
        if any(it["Key"] == name for it in listed) != wanted:
            broken.append(f"{case}: {name} is {'missing' if wanted else 'there'}")

    put(late, "new/key"), put(late, "new/key", b"y"), delete(late, "new/key"), delete(late, "new/key")
    expect("new/key", False, "a delete after overwrites")
    put(late, "new/key")
    expect("new/key", True, "a put into a prefix that was pruned")
    put(s3, "queue/job"), c.run("mv", "/data/queue/job", "/data/job"), put(s3, "queue/job"), delete(late, "queue/job")
    expect("queue/job", False, "a delete after a move of the file")
    put(s3, "queue/job"), c.run("mv", "/data/queue", "/data/taken"), put(late, "queue/job")
    expect("queue/job", True, "a put after a move of the directory")
    put(late, "folder/", b""), delete(late, "folder/")
    expect("folder/", False, "a delete of a directory")

    losses.append(lambda: (c.run("mv", "/data/a", "/data/c"), c.run("mv", "/data/c/b", "/data/d")))
    put(lossy, "a/b/job")
    expect("a/b/job", False, "a put whose directories were both moved")
    for name in ["pruned/lock", "marker/"]:
        put(s3, name, b"")
        losses.append(lambda name=name: put(s3, name, b""))
        delete(lossy, name)
        expect(name, True, "a delete whose key was made again")
    losses.append(lambda: put(s3, "pruned/lock"))
    answer = lossy.delete_objects(Bucket="data", Delete={"Objects": [{"Key": "pruned/lock"}, {"Key": "job"}]})
    codes = [it["Code"] for it in answer.get("Errors", [])]
    broken += [] if not codes and len(answer["Deleted"]) == 2 else [f"a batch ends in {codes}"]
    expect("pruned/lock", True, "a batch"), expect("job", False, "a batch")
    promise(not broken, "; ".join(broken))
