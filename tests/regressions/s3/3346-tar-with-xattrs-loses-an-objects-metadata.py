"""Owed (D2, D6, G7): extended attributes that a program sets are kept, as on a local disk, so an archive of objects comes back whole.

Instead, `tar --xattrs -x` sets them before it writes the bytes, and that save empties `user.s3.digests`. A get of the unpacked object
gives compressed bytes with no `Content-Encoding` and no metadata.

With CONTROL=1 the archive is unpacked on a local disk, and copied in by `cp -a`.
"""

import gzip
import os
import subprocess

from rig import Cluster, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data", "/back"), (c.root / "local").mkdir()
    s3.put_object(Bucket="data", Key="page", Body=gzip.compress(b"text"), ContentEncoding="gzip", Metadata={"run": "1"})
    run = lambda *command: subprocess.run(command, check=True)
    run("tar", "--xattrs", "-cf", c.root / "all.tar", "-C", point / "data", "page")
    run("tar", "--xattrs", "-xf", c.root / "all.tar", "-C", c.root / "local" if CONTROL else point / "back")
    if CONTROL:
        run("cp", "-a", c.root / "local/page", point / "back")
    head = s3.head_object(Bucket="back", Key="page")
    got = head.get("ContentEncoding"), head["Metadata"]
    promise(got == ("gzip", {"run": "1"}), f"the unpacked object has {got}")
