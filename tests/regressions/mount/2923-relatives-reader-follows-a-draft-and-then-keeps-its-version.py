#!/usr/bin/env python3
"""Owed (M7, M8, P3): a writer's own reader sees each of its changes at once, and keeps its version when the writer goes on in another's.

That goes for read, sendfile, mappings and fstat, and whether or not the file had unsaved bytes at the open. Instead such a reader was
shown the length of the new version, and got errors. CONTROL=1 leaves out the other writer.
"""

import fcntl
import itertools
import mmap
import os

from rig import Cluster, promise


def by_sendfile(fd):
    with open(os.memfd_create("copy"), "rb") as copy:
        while os.sendfile(copy.fileno(), fd, os.fstat(copy.fileno()).st_size, 1 << 20):
            pass
        return os.pread(copy.fileno(), 1 << 23, 0)


def check(fd, owed, when):
    for how, got in ("sendfile", by_sendfile(fd)), ("read", os.pread(fd, 1 << 23, 0)):
        promise(got == owed, f"{when}: {how} gave {len(got)} bytes of {len(owed)}, which end with {got[-9:]}")
    promise(os.fstat(fd).st_size == os.lseek(fd, 0, os.SEEK_END) == len(owed), f"{when}: another length")
    with mmap.mmap(fd, 0, prot=mmap.PROT_READ) as pages:
        promise(pages[:] == owed, f"{when}: a mapping has other bytes")


MODES = {"a": os.O_WRONLY | os.O_APPEND, "a+": os.O_RDWR | os.O_APPEND, "w": os.O_WRONLY}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for mode, state in itertools.product(MODES, ("saved", "unsaved")):
        name, owed = f"{mode}-{state}", b"o" * 20_000
        writer = os.open(mount / name, MODES[mode] | os.O_CREAT)
        os.write(writer, owed)
        if state == "saved":
            os.fsync(writer)
        reader = os.open(mount / name, os.O_RDONLY)
        check(reader, owed, f"{name}, at the open")
        for more in b"line", b"l" * (3 << 20):
            os.write(writer, more)
            check(reader, owed := owed + more, f"{name}, after a write")
        os.ftruncate(writer, 15_000)
        check(reader, owed := owed[:15_000], f"{name}, after a truncation")
        if mode == "w":
            os.pwrite(writer, b"head", 0)
            check(reader, owed := b"head" + owed[4:], f"{name}, after an update")
        os.fsync(writer)
        if not os.environ.get("CONTROL"):
            c.run("put", "--replace", "-", f"/{name}", data=(new := b"n" * 9_000))
            if mode == "w":
                if not os.fork():
                    fcntl.flock(os.open(mount / name, os.O_RDONLY), fcntl.LOCK_SH), os._exit(0)
                os.wait()
            else:
                os.write(writer, b"+"), os.fsync(writer)
                new += b"+"
            os.lseek(writer, 0, os.SEEK_END)
            with open(mount / name, "rb") as later:
                check(later.fileno(), new, f"{name}, opened after the rewrite")
            os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED)
            try:
                check(reader, owed, f"{name}, left behind")
            except OSError as error:
                promise(False, f"{name}, left behind: {error}")
            fcntl.flock(reader, fcntl.LOCK_SH)
            check(reader, new, f"{name}, after its own lock")
        os.close(reader), os.close(writer)
    print("held")
