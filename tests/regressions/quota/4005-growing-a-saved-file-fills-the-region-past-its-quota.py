"""Owed: a hole takes no room, and a growth that cannot be saved is refused by the call that asks for it.

Instead, `touch f; truncate -s 50G f` in a quota of 20 MiB uploaded zeros until the region was full.
"""

import errno
import os
from collections.abc import Callable

from rig import Cluster, promise

MIB = 1 << 20
GROWTHS: dict[str, Callable[[int, int], object]] = {
    "truncate": os.ftruncate,
    "fallocate": lambda descriptor, size: os.posix_fallocate(descriptor, 0, size),
    "write": lambda descriptor, size: os.pwrite(descriptor, b"\0", size - 1),
    "steps": lambda descriptor, size: [os.ftruncate(descriptor, it) for it in range(8 * MIB, size + 1, 2 * MIB)],
}


def refusal(grow: Callable[[int, int], object], descriptor: int, size: int) -> int | None:
    try:
        grow(descriptor, size)
    except OSError as error:
        return error.errno
    return None


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--disk-size", "128MiB", "--shards", 2) as c:
    c.run("mkdir", "/team")
    c.run("quota", "set", "/team", "--bytes", "20MiB")
    mount, other = c.mount(), c.mount()

    for start in b"", b"small", os.urandom(5 * MIB):
        for how, grow in GROWTHS.items():
            (path := mount / f"{how}{len(start)}").write_bytes(start)
            descriptor = os.open(path, os.O_RDWR)
            promise(refusal(grow, descriptor, 1024 * MIB) is None, f"{path.name} was refused a hole")
            os.pwrite(descriptor, b"middle", 512 * MIB)
            promise(refusal(lambda it, _: os.fsync(it), descriptor, 0) is None, f"{path.name} was not saved")
            os.write(end := os.open(path, os.O_WRONLY | os.O_APPEND), b"end")
            os.close(end), os.close(descriptor)
            with (other / path.name).open("rb") as file:
                found = [
                    os.pread(file.fileno(), *it) for it in ((len(start) + 9, 0), (7, 512 * MIB), (9, 1024 * MIB - 1))
                ]
            promise(found == [start + bytes(9), b"middle\0", b"\0end"], f"{path.name} has other bytes")

    # The file stays as it was, and can be written, in a quota by a new open (4400). A log stores its zeros, so it needs room for them.
    for name, flags, size, owed in (
        ("team/f", 0, 50 << 30, errno.EDQUOT),
        ("huge", 0, 2 << 40, errno.EFBIG),
        ("log", os.O_APPEND, 50 << 30, errno.ENOSPC),
    ):
        (mount / name).touch()
        descriptor = os.open(mount / name, os.O_WRONLY | flags)
        for how in "truncate", "fallocate":
            promise((got := refusal(GROWTHS[how], descriptor, size)) == owed, f"{how} of {name} gave {got}")
        if owed == errno.EDQUOT:
            promise(refusal(GROWTHS["write"], descriptor, 1) == owed, "a short write passed for the end of the trouble")
            os.close(descriptor)
            descriptor = os.open(mount / name, os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"line"), os.close(descriptor)
        promise(c.run("cat", f"/{name}") == b"line", f"{name} has changed")

    promise((used := c.json("df")[0]["used_bytes"]) < 120 * MIB, f"{used // MIB} MiB are taken")
