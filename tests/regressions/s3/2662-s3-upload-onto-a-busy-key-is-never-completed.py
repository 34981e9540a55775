"""Owed (G1, G3, P6b): with no fault, a completion that has no condition saves its object, as a put does.

Instead, outside the primary it gets 503 at its timeout, every time, while the key is written more often than the gateway can
read it and save. With CONTROL=1 the other writer has another key.
"""

import contextlib
import os
import subprocess
import threading
import time

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, given, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
BUSY = "other" if os.environ.get("CONTROL") == "1" else "latest"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150) as c, contextlib.ExitStack() as stack:
    key = c.json("s3", "key", "create")

    def gateway(region):
        command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", "--timeout", "15s"]
        process = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, text=True)
        stack.callback(process.kill)
        return boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=process.stdout.readline().strip(),
            config=botocore.config.Config(
                retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={}
            ),
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )

    east, west = gateway("east"), gateway("west")
    west.create_bucket(Bucket="team")
    upload = {"Bucket": "team", "Key": "latest"}
    upload["UploadId"] = west.create_multipart_upload(**upload)["UploadId"]
    parts = [{"PartNumber": 1, "ETag": west.upload_part(**upload, PartNumber=1, Body=b"from the west")["ETag"]}]
    done = threading.Event()

    def write():
        while not done.wait(0.05):
            east.put_object(Bucket="team", Key=BUSY, Body=b"from the east")

    (writer := threading.Thread(target=write)).start()
    began, code = time.monotonic(), None
    try:
        west.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    except botocore.exceptions.ClientError as error:
        code = error.response["Error"]["Message"]
    finally:
        done.set(), writer.join()
    print(f"the completion took {time.monotonic() - began:.1f} s")
    given(code is None or "keep coming first" in code, f"it failed for another reason: {code}")
    promise(code is None, f"with no fault and no condition, the completion failed: {code}")
