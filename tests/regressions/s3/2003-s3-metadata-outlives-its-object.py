"""Owed (G7: "metadata is saved with its object"; G3): a file whose bytes were replaced without S3 does not carry the
metadata that described the object before it. Sync tools keep the time and the MD5 of the bytes there.

Instead `put --replace`, `cp`, Python's mode `w` and a write on a mount all leave the old `x-amz-meta-mtime`. So rclone, which s3.md names as tested,
takes a changed file of the same length for unchanged: `rclone copy` skips it, and `rclone move` deletes it without having copied it. Both exit with 0.
"""

import os
import shutil
import subprocess
import time

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
given(shutil.which("rclone"), "rclone is not installed")

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    try:
        remote = {
            "TYPE": "s3",
            "PROVIDER": "Other",
            "REGION": "us-east-1",
            "ENDPOINT": gateway.stdout.readline().strip(),
            "ACCESS_KEY_ID": key["access_key"],
            "SECRET_ACCESS_KEY": key["secret_key"],
        }
        env = {"PATH": os.environ["PATH"], "HOME": str(c.root), "AWS_EC2_METADATA_DISABLED": "true"}
        env |= {f"RCLONE_CONFIG_TW_{name}": value for name, value in remote.items()}

        def rclone(*arguments):
            done = subprocess.run(["rclone", *map(str, arguments)], env=env, capture_output=True, text=True)
            given(done.returncode == 0, f"rclone: {done.stderr[-300:]}")

        (local := c.root / "local").mkdir()
        (local / "weights").write_bytes(b"epoch 1")
        c.run("mkdir", "/models")
        c.run("put", local / "weights", "/models/weights") if CONTROL else rclone("copy", local, "tw:models")
        time.sleep(2)
        c.run("put", "--replace", "-", "/models/weights", data=b"epoch 9")
        rclone("move", "tw:models", local)
        here, there = (local / "weights").read_bytes(), c.attempt("cat", "/models/weights").stdout or None
        promise(
            here == b"epoch 9",
            f"`rclone move` of b'epoch 9' exited with 0: its target has {here}, and the cluster has {there}",
        )
    finally:
        gateway.kill()
