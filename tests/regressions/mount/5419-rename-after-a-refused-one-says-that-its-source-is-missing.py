"""Owed (R6): a rename says `ENOENT` only of a source that is missing.

Linux refuses a rename of a file onto a directory by itself, so no request ends that call. The thread's next rename, the other way
round, had the lookup of its source taken for that of the first one's target, and hidden.
"""

import errno
import os

from rig import Cluster, given, promise


def rename(source, target):
    try:
        os.rename("x", "x", src_dir_fd=source, dst_dir_fd=target)
    except OSError as error:
        return errno.errorcode[error.errno]


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("mkdir", "/a", "/b", "/b/x"), c.run("put", "-", "/a/x")
    for flags in [], ["--cache", "1m"]:
        mount = c.mount("east", *flags)
        a, b = (os.open(mount / it, os.O_PATH) for it in "ab")
        given((said := rename(a, b)) == "EISDIR", f"the first rename said {said}")
        c.run("put", "-", "/a/next"), c.run("mv", "/a/next", "/a/x")
        promise((said := rename(b, a)) == "ENOTDIR", f"with {flags}, the rename of a directory onto a file said {said}")
