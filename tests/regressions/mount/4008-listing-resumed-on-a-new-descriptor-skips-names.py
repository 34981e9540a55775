#!/usr/bin/env python3
"""Owed (D1): a listing has every name that was there throughout, or fails.

An NFS server lists a directory a page at a time: open, seek to the last offset, read, close. An offset counts names, so half of
them were skipped if its client removed each page. `/.snapshots` skipped names on one descriptor too (bug 4222).
"""

import ctypes
import errno
import os
import struct
from collections.abc import Callable
from pathlib import Path

from rig import Cluster, given, promise

libc = ctypes.CDLL(None, use_errno=True)


def page(fd: int) -> list[tuple[str, int]]:
    """A few names, each with the offset after it."""
    buffer, at, entries = ctypes.create_string_buffer(128), 0, []
    if (length := libc.getdents64(fd, buffer, len(buffer))) < 0:
        raise OSError(ctypes.get_errno(), "getdents64")
    while at < length:
        _, offset, size = struct.unpack_from("QqH", buffer, at)
        entries.append((buffer.raw[at + 19 : at + size].split(b"\0")[0].decode(), offset))
        at += size
    return entries


def empty(directory: Path, remove: Callable[[str], object], reopens: bool) -> None:
    fd = os.open(directory, os.O_DIRECTORY)
    try:
        while entries := page(fd):
            promise(all(offset < 2**31 for _, offset in entries), "an offset does not fit a 32-bit program's")
            [remove(name) for name, _ in entries if not name.startswith(".")]
            if reopens:
                os.close(fd)
                os.lseek(fd := os.open(directory, os.O_DIRECTORY), entries[-1][1], os.SEEK_SET)
    except OSError as error:
        return promise(reopens and error.errno == errno.ESTALE, f"the listing of {directory.name} gave {error}")
    finally:
        os.close(fd)
    promise(not (left := os.listdir(directory)), f"{left} were never listed in {directory.name}")


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount = c.mount()
    for reopens in False, True:
        (mount / "d").mkdir(exist_ok=True)
        for name in (names := [f"{reopens}-{n:02}" for n in range(12)]):
            (mount / "d" / name).touch(), c.run("snapshot", "create", "/d", name)
        given(sorted(os.listdir(mount / ".snapshots")) == names, "the snapshots are not listed")
        empty(mount / "d", lambda name: (mount / "d" / name).unlink(), reopens)
        empty(mount / ".snapshots", lambda name: c.run("snapshot", "delete", name), reopens)
    print("held")
