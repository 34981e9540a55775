"""Owed (quotas.md): an upload that is refused, or fails, gives back its room.

Instead each left what it had stored for a day, counted nowhere. A job that retried in a small quota filled the region for everybody.

With CONTROL=1 the quota has room, and the file is removed after each upload.
"""

import contextlib
import io
import os
import subprocess
import sys
from collections.abc import Callable

from botocore.exceptions import BotoCoreError, ClientError
from rig import Cluster, given, promise, within
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
BODY = os.urandom(1 << 20) * 60

# It ends as soon as it is refused, or has changed its mind.
PROGRAM = """
import fsspec, sys
with fsspec.filesystem("tidewater", cluster=sys.argv[1]).open("/team/result", "wb") as file:
    while piece := sys.stdin.buffer.read(4 << 20):
        file.write(piece)
"""

FLAGS = "--regions", 1, "--storage-nodes", 6, "--disk-size", "64MiB", "--shards", 4, "--retention", "1s"
with Cluster(*FLAGS) as c, gateway(c) as endpoint:
    c.run("mkdir", "/team"), c.run("chown", "2001:2001", "/team")
    c.run("quota", "set", "/team", "--bytes", "100MiB" if CONTROL else "40MiB")
    s3 = connect(endpoint, c.json("s3", "key", "create", "--user", "2001:2001"))
    mount = c.mount("east", "--spool", c.root)

    def used() -> int:
        """What the disks hold now. `df` is a heartbeat behind."""
        blocks = 0
        for path in c.dir.glob("data/east-storage-*/**/*"):
            with contextlib.suppress(FileNotFoundError):
                blocks += path.stat().st_blocks
        return blocks >> 11

    def by_s3() -> bool:
        with contextlib.suppress(BotoCoreError, ClientError):
            return bool(s3.put_object(Bucket="team", Key="result", Body=io.BytesIO(BODY)))
        return False

    def by_pipe() -> bool:
        return c.attempt("put", "-", "/team/result", data=BODY).returncode == 0

    def by_python() -> bool:
        command = [sys.executable, "-c", PROGRAM, c.dir / "cluster.toml"]
        done = subprocess.run(command, input=BODY, capture_output=True)
        given(done.returncode == 0 or b"quota" in done.stderr, done.stderr.decode()[-500:])
        return done.returncode == 0

    def by_mount() -> bool:
        with contextlib.suppress(OSError), open(mount / "team/result", "wb", buffering=0) as file:
            try:
                for start in range(0, len(BODY), 1 << 20):
                    file.write(BODY[start : start + (1 << 20)])
                    if start == 32 << 20:
                        given(within(60, lambda: used() > at_first + 16), "the mount uploads nothing")
            finally:
                # Otherwise what it has written is kept, as an unfinished version.
                os.unlink(file.name)
            return True
        return False

    def beyond_the_region() -> bool:
        return c.attempt("put", "-", "/huge", data=BODY * (1 if CONTROL else 5)).returncode == 0

    at_first = used()
    ways: list[Callable[[], bool]] = [by_s3, by_pipe, by_python, by_mount, beyond_the_region]
    for way in ways:
        given(way() == CONTROL, f"the upload {way.__name__} went the other way")
        c.attempt("rm", "/team/result", "/huge")
        promise(
            within(40, lambda: used() <= at_first + 4), f"an upload {way.__name__} has left {used() - at_first} MiB"
        )
    print("held")
