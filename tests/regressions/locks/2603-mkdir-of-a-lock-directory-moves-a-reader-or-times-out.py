"""Owed (M7, P3, E1): a reader keeps the version that it opened, and a `mkdir` in a sound cluster succeeds.

Instead any program that locks `f` by making the directory `f.lock` is taken for SQLite if the length of `f` is a multiple of 512. A descriptor
that it has half read jumps to the newest version, so it reads a mix of two. And if another process has the old version open, the `mkdir` gives
ETIMEDOUT for as long as that lasts.

CONTROL=1: the file is one byte longer.
"""

import os
import subprocess

from rig import Cluster, promise

SIZE = 1024 + (os.environ.get("CONTROL") == "1")

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for name in "fg":
        (there / name).write_bytes(b"o" * SIZE)

    reader = os.open(here / "f", os.O_RDONLY)
    got = os.read(reader, 512)
    (there / "f").write_bytes(b"n" * SIZE)
    os.mkdir(here / "f.lock")
    got += os.read(reader, SIZE)
    if got != b"o" * SIZE:
        wrong.append(f"one descriptor read {got.count(b'o')} bytes of the old version and {got.count(b'n')} of the new")

    reader = os.open(here / "g", os.O_RDONLY)
    other = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read _', here / "g"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    other.stdout.readline()
    (there / "g").write_bytes(b"n" * SIZE)
    try:
        os.mkdir(here / "g.lock")
    except OSError as error:
        wrong.append(f"mkdir of a free name: {error.strerror}")
    other.communicate(b"\n")
    promise(not wrong, "; ".join(wrong))
    print("held")
