"""Owed (E1, E5, M28): an outage shows at `msync` as EROFS or ETIMEDOUT. The bytes stay while the file is open, and the next `msync` saves them.

Instead, if a file in any directory but the root is opened and mapped during a cut, one `msync` in the cut ends it for good. Long after the cut every
`msync` and the close give EROFS, and nothing is saved.
"""

import errno
import mmap
import os

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"


def outcome(call, *args):
    try:
        call(*args)
        return "done"
    except OSError as error:
        return errno.errorcode[error.errno]


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    path = c.mount("west") / "job/array"
    path.parent.mkdir(), path.write_bytes(b"old" * 30_000)
    file = os.open(path, os.O_RDWR) if CONTROL else None
    c.dev("cut", "west")
    given(
        within(40, lambda: c.attempt("rmdir", "--timeout", "2s", "/none", region="west").returncode == 69),
        "the cut did not begin",
    )
    try:
        file = file or os.open(path, os.O_RDWR)
    except OSError as error:
        promise(error.errno == errno.EROFS, f"the open gave {error}")
    else:
        pages = mmap.mmap(file, 0)
        pages[:3] = b"new"
        first = outcome(pages.flush)
        c.dev("heal")
        given(within(60, lambda: c.attempt("rmdir", "/none", region="west").returncode == 1), "the cut did not end")
        within(15, lambda: outcome(pages.flush) == "done")
        second, _, closed, found = (
            outcome(pages.flush),
            pages.close(),
            outcome(os.close, file),
            c.run("cat", "/job/array")[:3],
        )
        promise(
            first in ("EROFS", "ETIMEDOUT") and found == b"new",
            f"msync in the cut: {first}; 15 s after it: {second}; close: {closed}; the file begins with {found}",
        )
    print("held")
