"""Owed (X8, P6c; s3.md): "a caller that sends or takes nothing for a minute is cut off", and what users send shares bounded memory.

Instead the document of a `CompleteMultipartUpload` is read whole, up to 20 MiB, with no time limit and outside every share. A caller
that stops in the middle of one keeps its connection and that memory for as long as the gateway runs. CONTROL=1 stalls puts instead.
"""

import contextlib
import os
import select
import socket
import time
import urllib.parse

from rig import Cluster, promise
from s3_rig import connect, gateway

CALLERS, SENT_BYTES = 8, 1 << 20

with (
    Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c,
    gateway(c) as endpoint,
    contextlib.ExitStack() as undo,
):
    c.run("mkdir", "/data")
    s3, where = connect(endpoint, c.json("s3", "key", "create")), {"Bucket": "data", "Key": "key"}
    if os.environ.get("CONTROL") == "1":
        method, url = "PUT", s3.generate_presigned_url("put_object", where)
    else:
        upload = {**where, "UploadId": s3.create_multipart_upload(**where)["UploadId"]}
        method, url = "POST", s3.generate_presigned_url("complete_multipart_upload", upload)
    url = urllib.parse.urlsplit(url)
    head = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {2 * SENT_BYTES}\r\n\r\n"
    callers = [undo.enter_context(socket.create_connection((url.hostname, url.port))) for _ in range(CALLERS)]
    for caller in callers:
        caller.sendall(head.encode() + b"<CompleteMultipartUpload>".ljust(SENT_BYTES))
    until = time.monotonic() + 90
    while callers and time.monotonic() < until:
        ended = select.select(callers, [], [], 1)[0]
        callers = [it for it in callers if it not in ended]
    promise(not callers, f"{len(callers)} of {CALLERS} callers are neither answered nor cut off after 90 s of silence")
    print("held")
