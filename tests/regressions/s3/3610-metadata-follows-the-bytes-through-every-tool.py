"""Owed (s3.md: metadata "belongs to the bytes that it was put with"): a file that gets an object's bytes and attributes has its
metadata, in whichever order a tool brings them. A file that gets other bytes of that length has none.

Instead, only the length was compared. The objects are inline, stored, copied, and joined from parts.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import Cluster, promise
from s3_rig import connect, gateway

PART = 5 << 20


def write(source: Path, copy: Path) -> None:
    copy.write_bytes(source.read_bytes())


def share(source: Path, copy: Path) -> None:
    subprocess.run(["cp", source, copy], check=True)


def set_attributes(source: Path, copy: Path, backwards: bool) -> None:
    copy.touch()
    for name in sorted(os.listxattr(source), reverse=backwards):
        os.setxattr(copy, name, os.getxattr(source, name))


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c, gateway(c) as endpoint:
    s3, data, broken = connect(endpoint, c.json("s3", "key", "create")), c.mount() / "data", []
    c.run("mkdir", "/data")
    metadata = {"ContentType": "text/x-ours", "Metadata": {"run": "1"}}
    s3.put_object(Bucket="data", Key="inline", Body=os.urandom(100), **metadata)
    s3.put_object(Bucket="data", Key="stored", Body=os.urandom(200_000), **metadata)
    s3.copy_object(Bucket="data", Key="copied", CopySource="data/stored")
    upload = {"Bucket": "data", "Key": "parts"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **metadata)["UploadId"]
    etags = [s3.upload_part(**upload, PartNumber=n, Body=os.urandom(size))["ETag"] for n, size in ((1, PART), (2, 9))]
    parts = [{"PartNumber": n, "ETag": etag} for n, etag in enumerate(etags, 1)]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    def expect(key: str, has_metadata: bool) -> None:
        head = s3.head_object(Bucket="data", Key=key)
        if (head["ContentType"] == "text/x-ours", head["Metadata"] == {"run": "1"}) != (has_metadata, has_metadata):
            broken.append(f"{key} has {head['ContentType']} and {head['Metadata']}")

    for key in "inline", "stored", "copied", "parts":
        source, other = data / key, data / f"{key}-other"
        other.write_bytes(os.urandom(source.stat().st_size))
        for origin in source, other:
            for fill, backwards in (write, False), (share, True):
                first, last = (data / f"{origin.name}-{fill.__name__}-attributes-{it}" for it in ("first", "last"))
                set_attributes(source, first, backwards), fill(origin, first)
                fill(origin, last), set_attributes(source, last, backwards)
                expect(first.name, origin == source), expect(last.name, origin == source)
        tools = [["cp", "-a"], ["cp", "-a", "--reflink=never"]]
        tools += [["rsync", "-aXI"], ["rsync", "-aXI", "--inplace"]] if shutil.which("rsync") else []
        for number, tool in enumerate(tools):
            # The second round is onto its own copy. In place, rsync then only writes, which ends the metadata.
            for _ in range(1 if "--inplace" in tool else 2):
                subprocess.run([*tool, source, data / f"{key}-{number}"], check=True)
                expect(f"{key}-{number}", True)
        for _ in "a new copy", "a copy that is there":
            c.run("import", source, f"/data/{key}-imported"), expect(f"{key}-imported", True)
            os.utime(source)
        os.link(source, data / f"{key}-link"), expect(f"{key}-link", True), expect(key, True)
    promise(not broken, "; ".join(broken))
