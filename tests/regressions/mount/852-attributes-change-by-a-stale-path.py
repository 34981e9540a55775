#!/usr/bin/env python3
"""P2: after `mv /stage /published` has returned, no call that begins with /stage in another region changes the attributes of anything in /published.
A descriptor that was opened before the move stays with its file.

Instead `lchmod`, a change after an open to read, and a path that ends in `..` were not checked.
"""
import contextlib, ctypes, os
from rig import Cluster, promise


def by_descriptor(change, flags=os.O_RDONLY):
    def call(stage):
        fd = os.open(stage / "f", flags)
        try:
            os.fstat(fd), change(fd)
        finally:
            os.close(fd)

    return call


WAYS = {
    "lchmod": lambda stage: ctypes.CDLL(None).lchmod(bytes(stage / "f"), 0o600),
    "path": by_descriptor(lambda fd: os.chmod(f"/proc/self/fd/{fd}", 0o600), os.O_PATH),
    "fchmod": by_descriptor(lambda fd: os.fchmod(fd, 0o600)),
    "futimens": by_descriptor(lambda fd: os.utime(fd, (1, 1))),
    "fsetxattr": by_descriptor(lambda fd: os.setxattr(fd, "user.a", b"1")),
    "dots": lambda stage: os.chmod(f"{stage}/d/..", 0o700),
}
attributes = lambda top: [(it.stat().st_mode, it.stat().st_mtime_ns, os.listxattr(it)) for it in (top, top / "f")]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 200) as c:
    east, west = c.mount("east"), c.mount("west")
    for top in [*WAYS, *(f"{way}-stays" for way in WAYS), "held", "moved-here"]:
        (east / top / "d").mkdir(parents=True), (east / top / "f").touch()
    c.run("sync", region="west")
    held = os.open(west / "held/f", os.O_RDONLY)
    os.fchmod(held, 0o640)
    for way, change in WAYS.items():
        before = attributes(east / way), attributes(east / f"{way}-stays")
        (east / way).rename(east / f"{way}-published")
        with contextlib.suppress(OSError):
            change(west / way)
        promise(attributes(east / f"{way}-published") == before[0], f"{way} changed what had been published")
        change(west / f"{way}-stays")
        promise(attributes(east / f"{way}-stays") != before[1], f"{way} does not work")

    own = os.open(west / "moved-here/f", os.O_RDONLY)
    (west / "moved-here").rename(west / "here"), (east / "held").rename(east / "there")
    for fd, top in (own, "here"), (held, "there"):
        with contextlib.suppress(OSError):
            os.fchmod(fd, 0o600)
        promise((east / top / "f").stat().st_mode & 0o777 == 0o600, f"a descriptor did not stay with its file in /{top}")
    print("ok")
