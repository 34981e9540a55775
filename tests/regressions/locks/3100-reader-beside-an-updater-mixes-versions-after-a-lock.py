#!/usr/bin/env python3
"""Owed (M7, P3): a reader keeps the version that it opened. A lock that would take it along is refused.

If its parent has the file open with O_RDWR, a reader shares the parent's kernel inode, in case both map it. After a sibling's lock had
moved that to a rewrite, fstat gave the reader the new length, and sendfile the new bytes that the sibling had cached.
So it was for a reader whose own open has O_RDWR. Once the reader has gone, the lock is granted.
"""

import subprocess
import sys
from pathlib import Path

from rig import Cluster, given, promise

PRELUDE = """
import errno, fcntl, os, sys
def attempt(line):
    try:
        return eval(line, globals())
    except OSError as error:
        return errno.errorcode[error.errno].replace("EDEADLOCK", "EDEADLK")
def sent(offset):
    copy = os.memfd_create("copy")
    bytes = os.pread(copy, os.sendfile(copy, fd, offset, 1 << 20), 0)
    return bytes.count(b"o"), bytes.count(b"n")
fd = os.open(sys.argv[1], getattr(os, sys.argv[2]))
for line in sys.stdin:
    print(attempt(line), flush=True)
"""


class Child:
    def __init__(self, path: Path, mode: str) -> None:
        self.process = subprocess.Popen([sys.executable, "-c", PRELUDE, path, mode], stdin=-1, stdout=-1, bufsize=0)
        given(self("0") == "0", "a child could not open the file")

    def __call__(self, line: str) -> str:
        self.process.stdin.write(f"{line}\n".encode())
        return self.process.stdout.readline().decode().strip()


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for mode, lock in ("O_RDONLY", "flock"), ("O_RDONLY", "lockf"), ("O_RDWR", "flock"):
        c.run("put", "-", name := f"/{mode}-{lock}", data=b"o" * 20_000)
        with open(path := mount / name[1:], "r+b") as parents:
            reader, sibling = Child(path, mode), Child(path, "O_RDWR")
            reader("len(os.read(fd, 4096))")
            c.run("put", "--replace", "-", name, data=b"n" * 9_000)
            answers = [sibling(f"fcntl.{lock}(fd, fcntl.LOCK_SH | {how})") for how in ("fcntl.LOCK_NB", 0)]
            sibling("sent(0)")
            rest = reader("sent(4096), os.fstat(fd).st_size")
            promise(rest == "((15904, 0), 20000)", f"{name}: the old and new bytes and the length are {rest}")
            promise(answers == ["EAGAIN", "EDEADLK"], f"{name}: the locks gave {answers}")
            reader.process.communicate(), parents.close()
            got = sibling(f"fcntl.{lock}(fd, fcntl.LOCK_SH), sent(0)")
            promise(got == "(None, (0, 9000))", f"{name}: with no reader left, the lock and the copy gave {got}")
            sibling.process.communicate()

    # An append cannot be refused. So the reader that it leaves behind gets its own version or an error.
    c.run("put", "-", "/log", data=b"o" * 20_000)
    with open(path := mount / "log", "r+b"):
        reader, sibling = Child(path, "O_RDONLY"), Child(path, "O_RDWR")
        sibling("(log := os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND))")
        c.run("put", "--replace", "-", "/log", data=b"n" * 9_000)
        given(sibling("os.write(log, b'+'), os.fsync(log)") == "(1, None)", "the append failed")
        sibling("os.lseek(log, 0, os.SEEK_END)"), sibling("sent(0)")
        for call, owed in ("sent(4096)", "(15904, 0)"), ("sent(10000)", "(10000, 0)"), ("os.fstat(fd)[6]", "20000"):
            promise((got := reader(call)) in (owed, "ESTALE"), f"after an append, {call} gave {got}")
        promise(reader("os.pread(fd, 1 << 20, 0).count(b'o')") == "20000", "after an append, read gave another version")
        reader.process.communicate(), sibling.process.communicate()
    print("held")
