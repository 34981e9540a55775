"""Owed (M24): in `job > tmp; mv tmp final`, the `mv` fails unless all of the output is saved. Nor does a copy that
exceeds a quota harm the file that it was to replace.

Instead, a sparse copy whose last `ftruncate` is refused was saved without its end, and counted as whole.
"""

import errno
import os
import subprocess
import sys
from collections.abc import Callable

from rig import Cluster, given, promise, within

COPIES = (
    'dd if="$0" bs=4096 conv=sparse > tmp; failed=$?; mv tmp final; exit $failed',
    'cp --sparse=always "$0" final',
    f"""{sys.executable} -c 'import os; os.posix_fallocate(os.open("final", os.O_WRONLY | os.O_TRUNC), 0, 8 << 20)' """,
)


def is_refused(call: Callable[..., object], *arguments: object) -> bool:
    try:
        call(*arguments)
    except OSError as error:
        given(error.errno == errno.EDQUOT, f"{call.__name__} gave {error}")
        return True
    return False


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2) as c:
    (source := c.root / "sparse").write_bytes(b"x" * 4096)
    os.truncate(source, 8 << 20)
    c.run("mkdir", "/small")
    c.run("quota", "set", "/small", "--bytes", "1000000")
    small, harmed = c.mount() / "small", []
    for copy in COPIES:
        (small / "final").write_bytes(b"good")
        done = subprocess.run(["sh", "-c", copy, source], cwd=small, capture_output=True, check=False)
        given(done.returncode != 0, f"`{copy}` has not failed")
        if (final := c.run("cat", "/small/final")) != b"good":
            harmed.append(f"`{copy}` left {len(final)} bytes")
    promise(not harmed, "; ".join(harmed))

    # Once there is room, a growth makes up for a refused growth. It does not stand in for the bytes of a refused write.
    grown, written = (os.open(small / name, os.O_RDWR | os.O_CREAT) for name in ("grown", "written"))
    given(is_refused(os.pwrite, written, b"x", 2 << 20), "no write was refused")
    given(all(is_refused(os.ftruncate, it, 8 << 20) for it in (grown, written)), "a growth was not refused")
    c.run("quota", "set", "/small", "--bytes", "100MiB")
    promise(
        within(30, lambda: not any(is_refused(os.ftruncate, it, 8 << 20) for it in (grown, written))),
        "a growth that fits is refused",
    )
    promise(
        not is_refused(os.close, grown) and c.run("cat", "/small/grown") == bytes(8 << 20),
        "the grown file was not saved",
    )
    promise(is_refused(os.close, written), "zeros were saved in place of a refused write")
