#!/usr/bin/env python3
"""Owed (P7b): `stat` through a bind mount of one file shows its last save, or gives ESTALE on a mount that cannot see the call.

Instead, while a reader had the file open there, it showed the length from before a rewrite. An open to write beside that reader
is refused, since the one kernel inode has one length.
"""

import errno
import os
import subprocess
from collections.abc import Callable

from rig import Cluster, given, promise


def outcome(call: Callable[..., object], *arguments: object) -> object:
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    for name, mount in ("traced", c.mount()), ("untraced", c.untraced_mount()):
        c.run("put", "-", f"/{name}", data=b"first\n"), (bound := c.root / name).touch()
        given(subprocess.run(["mount", "--bind", mount / name, bound]).returncode == 0, "no bind mount")
        try:
            with open(bound, "rb") as reader:
                given(os.fstat(reader.fileno()).st_size == 6, "fstat shows another length")
                for size in 20, 3, 9:
                    c.run("put", "--replace", "-", f"/{name}", data=b"n" * size)
                    shown = outcome(os.path.getsize, bound)
                    promise(shown == (size if name == "traced" else "ESTALE"), f"{name}: stat gave {shown} for {size}")
                promise(outcome(os.open, bound, os.O_WRONLY | os.O_APPEND) == "ESTALE", f"{name}: a writer was let in")
                promise(reader.read() == b"first\n", f"{name}: the reader has lost its version")
        finally:
            subprocess.run(["umount", "-l", bound])
    print("held")
