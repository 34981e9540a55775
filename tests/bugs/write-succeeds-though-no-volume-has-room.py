#!/usr/bin/env python3
"""Owed (M11): in a cluster that has just refused a file, the write of one as long fails, and not only its close."""

import errno
import os

from rig import Cluster, given, promise, within

SIZE = 2_000_000


def write_fails(path: str) -> bool:
    file = os.open(path, os.O_WRONLY | os.O_CREAT)
    try:
        os.write(file, bytes(SIZE))
    except OSError as error:
        return error.errno == errno.ENOSPC
    finally:
        os.unlink(path)
        try:
            os.close(file)
        except OSError:
            pass
    return False


with Cluster("--regions", 1, "--storage-nodes", 8, "--shards", 4, "--disk-size", "16MiB") as c:
    mount, refusals = c.mount("east", "--spool", c.root), 0
    for number in range(400):
        done = c.attempt("put", "-", f"/f{number}", data=os.urandom(SIZE))
        if (refusals := refusals + (b"no space" in done.stderr)) == 4:
            break
    given(refusals == 4, "the cluster does not fill")
    promise(within(60, lambda: write_fails(f"{mount}/careless")), "a write succeeds whose close cannot")
    print("ok")
