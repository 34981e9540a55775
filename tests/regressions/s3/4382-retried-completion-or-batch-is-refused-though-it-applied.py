"""Owed (s3.md): the retry of a completion or a delete succeeds and changes nothing if an earlier try has taken effect.

Instead a completion gets 403 if the way to its key has been closed since, and a batch of deletes 404 if its bucket has gone.

With CONTROL=1 nothing happens between the tries.
"""

import os
from collections.abc import Callable

from botocore.exceptions import ClientError
from rig import Cluster, given, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    for path in "/data", "/data/in", "/scratch":
        c.run("mkdir", path), c.run("chmod", "777", path)
    key, losses, broken = c.json("s3", "key", "create", "--user", "1001:1001"), [], []
    user, lossy = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=2)

    def retry(method: Callable, meanwhile: list[str], **options: object) -> None:
        losses.append(lambda: CONTROL or c.run(*meanwhile))
        try:
            method(**options)
        except ClientError as error:
            broken.append(str(error))
        given(not losses, f"a first try failed: {broken}")

    upload = {"Bucket": "data", "Key": "in/object"}
    upload["UploadId"] = user.create_multipart_upload(**upload)["UploadId"]
    parts = [{"PartNumber": 1, "ETag": user.upload_part(**upload, PartNumber=1, Body=b"1")["ETag"]}]
    retry(lossy.complete_multipart_upload, ["chmod", "700", "/data/in"], **upload, MultipartUpload={"Parts": parts})
    given(c.run("cat", "/data/in/object") == b"1", "the upload was not completed")

    user.put_object(Bucket="scratch", Key="last", Body=b"1")
    retry(lossy.delete_objects, ["rmdir", "/scratch"], Bucket="scratch", Delete={"Objects": [{"Key": "last"}]})
    promise(not broken, "; ".join(broken))
    print("held")
