#!/usr/bin/env python3
"""Owed (E2): bytes whose close was refused with EROFS are never saved, whoever else has the file open.

Instead they stay in the draft, and go with the next save: by another open of the same process, or by a child that has inherited the file.
"""
import errno
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount("east", "--timeout", "5s")
    storage = [node["name"] for node in c.nodes(role="storage")]
    files = {name: os.open(mount / name, os.O_WRONLY | os.O_CREAT) for name in ("shared", "inherited")}
    child = subprocess.Popen(["sh", "-c", "read _; echo more"], stdin=subprocess.PIPE, stdout=files["inherited"], stderr=subprocess.DEVNULL)
    other = os.open(mount / "shared", os.O_WRONLY)
    c.kill(*storage)
    refused = []
    for name, file in files.items():
        os.write(file, b"refused" * 10_000)
        try:
            os.close(file)
            given(False, "a close succeeded with no storage node")
        except OSError as error:
            given(error.errno in (errno.EROFS, errno.ETIMEDOUT), f"a close gave {error}")
            refused += [name] * (error.errno == errno.EROFS)
    c.start(*storage)

    def is_synced():
        with contextlib.suppress(OSError):
            return os.fsync(other) is None

    promise(within(60, is_synced), "the other open cannot save any more")
    child.communicate(b"\n")
    saved = [name for name in refused if b"refused" in c.attempt("cat", f"/{name}").stdout]
    promise(not saved, f"the bytes of {saved} were refused, and saved all the same")
    promise("inherited" in refused, "the close of a file's only writer was not refused")
