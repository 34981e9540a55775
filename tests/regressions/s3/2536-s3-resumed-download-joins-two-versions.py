"""Owed (P3, G3: "A get gives one version"; G10: what is not supported gets 501): a download that resumes by `Range` and `If-Range`, as browsers and download tools do with a presigned URL,
gets the whole new object, or an error, if the object has been replaced (RFC 9110, 13.1.5).

Instead the gateway ignores `If-Range`, and answers 206 with the rest of the new version. The control leaves the object alone.
"""

import contextlib
import http.client
import os
import subprocess
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, *flags, region="east"):
    """A client of a new gateway. It sends each request once."""
    serving = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags],
        env=c.env(region),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield boto3.client(
            "s3",
            endpoint_url=endpoint,
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    s3.create_bucket(Bucket="data")
    it, old, new = {"Bucket": "data", "Key": "model"}, b"A" * 10, b"B" * 10
    s3.put_object(**it, Body=old)
    url = urlsplit(s3.generate_presigned_url("get_object", Params=it))

    def get(headers):
        connection = http.client.HTTPConnection(url.netloc, timeout=40)
        connection.request("GET", f"{url.path}?{url.query}", headers=headers)
        return connection.getresponse()

    first = get({})
    start = first.read(5)
    given(start == old[:5], "the download did not begin")
    if not CONTROL:
        s3.put_object(**it, Body=new)
    rest = get({"Range": "bytes=5-", "If-Range": first.headers["ETag"]})
    whole = (start if rest.status == 206 else b"") + rest.read()
    promise(rest.status >= 400 or whole in (old, new), f"the resumed download got {rest.status}, and is {whole}")
