"""Owed (G1, G7, G10): a body that does not match its checksum saves nothing, metadata is saved with its object, and what is not supported gets 501.

In a presigned URL S3 takes `x-amz-` headers as query parameters, and the SDK for JavaScript puts them there. The gateway checks their signature and then
ignores them. So with 200 it saves a body that has another checksum, drops metadata, lets an append replace the object, and lets a copy empty its target.
"""

import base64
import contextlib
import hashlib
import http.client
import os
import subprocess
from urllib.parse import quote, urlencode, urlsplit

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"


def put(key, body, fields={}, method="PUT"):
    """By a presigned URL. The fields are in its query, or in the control in signed headers."""
    query, headers = ({}, fields) if CONTROL else (fields, {})
    request = AWSRequest(method, f"{endpoint}/data/{key}?{urlencode(query, quote_via=quote)}", headers=headers)
    S3SigV4QueryAuth(Credentials(access["access_key"], access["secret_key"]), "s3", "us-east-1").add_auth(request)
    url = urlsplit(request.url)
    with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=60)) as connection:
        connection.request(method, f"{url.path}?{url.query}", body, headers)
        return connection.getresponse()


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    access = c.json("s3", "key", "create", "--user", 0)
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        endpoint, wrong = gateway.stdout.readline().strip(), []
        c.run("mkdir", "/data")
        for key in ("checksum", "append", "copy", "source"):
            given(put(key, b"precious").status == 200, "a plain put failed")
        for key, body, fields, allowed in [
            (
                "checksum",
                b"damaged",
                {"x-amz-checksum-sha256": base64.b64encode(hashlib.sha256(b"meant").digest()).decode()},
                [],
            ),
            ("append", b"+more", {"x-amz-write-offset-bytes": "8"}, [b"precious+more"]),
            ("copy", b"", {"x-amz-copy-source": "data/source"}, []),
        ]:
            answer, now = put(key, body, fields).status, c.run("cat", f"/data/{key}")
            if now not in [b"precious", *allowed]:
                wrong.append(f"the {key} gave {answer} and left {now}")
        if (
            put("meta", b"1", {"x-amz-meta-owner": "ada"}).status == 200
            and put("meta", b"", method="HEAD").getheader("x-amz-meta-owner") != "ada"
        ):
            wrong.append("a put gave 200 and dropped its metadata")
        promise(not wrong, "; ".join(wrong))
    finally:
        gateway.kill()
