#!/usr/bin/env python3
"""Owed (M13): `mv tmp final` publishes no prefix, also if another mount of the spool has taken the stream up."""

import subprocess
from pathlib import Path

from rig import Cluster, given, promise, within

WHOLE = b"prefix" + bytes(5000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    flags = "--spool", c.root, "--timeout", "3s"
    other, first = c.mount("east", *flags), c.mount("east", *flags)
    (other / "final").write_bytes(b"good")
    job = subprocess.Popen(["sh", "-c", f"exec cat > {first}/tmp"], stdin=subprocess.PIPE, bufsize=0)
    job.stdin.write(WHOLE[:6])
    given(within(60, lambda: c.attempt("cat", "/tmp").stdout == b"prefix"), "the stream is not saved as it grows")
    storage = [node["name"] for node in c.nodes(role="storage")]
    c.kill(*storage)
    job.communicate(WHOLE[6:])
    c.mounts[first].terminate()
    c.mounts[first].wait()
    given(within(180, lambda: "a call failed" in Path(f"{other}.log").read_text()), "no mount takes the stream up")
    second = c.mount("east", *flags)

    def is_published() -> bool:
        return subprocess.run(["mv", second / "tmp", second / "final"], capture_output=True).returncode == 0

    promise(not is_published() and c.run("cat", "/final") == b"good", "a prefix has replaced the good file")
    c.start(*storage)
    promise(within(120, is_published) and c.run("cat", "/final") == WHOLE, "the whole file cannot be published")
    print("ok")
