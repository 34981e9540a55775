"""Owed (P4; s3.md): the retry of a call that has taken effect succeeds and changes nothing. One that cannot tell gets 500.

Instead it applied again if its user may not list the directory, if a writer of the object had removed its digests, if it put or
deleted a `dir/` that has objects below it, or if the retention was too short to tell.
"""

import os
from collections.abc import Callable

from botocore.exceptions import ClientError
from rig import Cluster, given, promise, within
from s3_rig import balancer, connect, gateway

os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    c.run("issue", c.dir, "user:1001:1001", c.root / "user")
    losses, broken, data = [], [], c.mount() / "data"
    root, way = connect(endpoint, c.json("s3", "key", "create")), balancer(endpoint, losses)
    users_key = c.json("--cluster", c.root / "user", "s3", "key", "create")
    user, lossy = connect(endpoint, users_key), connect(way, users_key, tries=2)
    c.run("mkdir", "-p", "/data/drop"), data.chmod(0o777), (data / "drop").chmod(0o733)

    def retried(method: Callable, key: str, meanwhile: Callable[[], object], **options: object) -> int:
        """Loses the first answer. Gives the status of the call."""
        losses.append(meanwhile)
        try:
            answer = method(Bucket="data", Key=key, **options)
        except ClientError as error:
            answer = error.response
        given(not losses, f"the first try at {key} failed: {answer}")
        return answer["ResponseMetadata"]["HTTPStatusCode"]

    def expect(key: str, status: int, wanted_status: int, wanted: bytes | None) -> None:
        try:
            found = root.get_object(Bucket="data", Key=key)["Body"].read()
        except root.exceptions.NoSuchKey:
            found = None
        if (status, found) != (wanted_status, wanted):
            broken.append(f"{key} ends with {status}, and holds {found}")

    def put(key: str, body: bytes = b"later") -> None:
        root.put_object(Bucket="data", Key=key, Body=body)

    def delete(key: str) -> None:
        root.delete_object(Bucket="data", Key=key)

    expect("drop/put", retried(lossy.put_object, "drop/put", lambda: delete("drop/put"), Body=b"1"), 200, None)
    put("drop/deleted", b"1")
    expect("drop/deleted", retried(lossy.delete_object, "drop/deleted", lambda: put("drop/deleted")), 204, b"later")
    put("source")
    status = retried(lossy.copy_object, "drop/copy", lambda: delete("drop/copy"), CopySource="data/source")
    expect("drop/copy", status, 200, None)
    status = retried(lossy.put_object, "bare", lambda: os.removexattr(data / "bare", "user.s3.digests"), Body=b"1")
    expect("bare", status, 200, b"1")
    broken += ["a put has saved twice"] if len(c.json("history", "/data/bare")) != 1 else []

    put("drop/closed")
    expect("drop/closed", retried(lossy.delete_object, "drop/closed", lambda: (data / "drop").chmod(0o700)), 204, None)

    expect("made/", retried(lossy.put_object, "made/", lambda: delete("made/")), 200, None)
    expect("only/", retried(lossy.put_object, "only/", lambda: None, IfNoneMatch="*"), 200, b"")
    lossy.put_object(Bucket="data", Key="full/object")
    expect("full/", retried(lossy.put_object, "full/", lambda: delete("full/")), 200, None)
    put("full/", b"")
    expect("full/", retried(lossy.delete_object, "full/", lambda: put("full/", b"")), 204, b"")

    user.create_bucket(Bucket="bucket"), losses.append(lambda: user.create_bucket(Bucket="bucket"))
    lossy.delete_bucket(Bucket="bucket")
    broken += ["one delete has removed two buckets"] if c.attempt("stat", "/bucket").returncode else []

    def forget() -> None:
        delete("late"), c.run("admin", "set", "--retention", "1s")
        given(
            within(30, lambda: b"size" not in c.attempt("history", "/data/late", "--json").stdout), "nothing was pruned"
        )

    expect("late", retried(lossy.put_object, "late", forget, Body=b"1"), 500, None)
    promise(not broken, "; ".join(broken))
