"""Owed (P10, Q3): every saved file is copied to every other region with no command, one that a region lacks is read from a region in
reach, and a paused storage node fails no read.

Many readers in west wait for different spans of a large file, and west's storage nodes stand still for a second. Each reader turns to its
span's second courier. That one takes its memory for the span, and then asks the first courier, which needs memory too. Soon all memory of
each node is held by trips that wait for another node's. They never end, even when the readers have gone: until the nodes are restarted,
west copies no file of over 256 KiB, and cannot read one that it lacks.

A rolling restart of those nodes does the same. CONTROL=1 leaves out the pause.
The policy only spares west's disks, and the holes only spare this machine's memory.
"""

# Needs 3 cores

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time

from rig import Cluster, given, promise, within

SPANS, SPAN_BYTES, PAGE = 1000, 4 << 20, 4096
READERS = f"""
import fsspec, os, sys, threading
fs = fsspec.filesystem("tidewater", timeout=300)
offsets = [n * {SPAN_BYTES} + 100_000 for n in range(int(sys.argv[1]), {SPANS}, 8)]
def read(offset):
    go.wait()
    os.write(1, b"." if fs.cat_file("/east-only/large", offset, offset + 1) == bytes(1) else b"?")
go = threading.Event()
[threading.Thread(target=read, args=(it,)).start() for it in offsets]
os.write(1, b"+"), sys.stdin.read(), go.set()
"""


def punch_out_zeros() -> None:
    """Changes no byte."""
    fallocate, seen, zeros = ctypes.CDLL(None).fallocate, set(), bytes(PAGE)
    while not is_written.is_set():
        time.sleep(0.05)
        for path in set(c.dir.glob("data/east-*/disk-1/blocks/*/*.?")) - seen:
            seen.add(path)
            with open(path, "r+b") as file:
                if len(seen) == 1:  # All blocks have their checksums in the same places.
                    used = [at for at in range(0, path.stat().st_size, PAGE) if file.read(PAGE) != zeros]
                    holes = [(a + PAGE, b - a - PAGE) for a, b in zip([-PAGE, *used], used) if b - a > PAGE]
                for at, length in holes:
                    fallocate(file.fileno(), 3, ctypes.c_long(at), ctypes.c_long(length))


flags = (
    "--regions 2 --shards 4 --storage-nodes 3 --disk-size 16GiB --link-mbit 1200 --repair-grace 15m --scrub-period 30d"
)
with Cluster(*flags.split()) as c:
    c.run("mkdir", "/east-only"), c.run("policy", "set", "/east-only", "--regions", "east")
    is_written = threading.Event()
    threading.Thread(target=punch_out_zeros, daemon=True).start()
    with open(c.root / "large", "wb") as large:
        large.truncate(SPANS * SPAN_BYTES)
    c.run("put", c.root / "large", "/east-only/large"), c.run("sync", region="west")
    west = [node["pid"] for node in c.nodes(role="storage", region="west")]

    done = open(c.root / "done", "ab")
    count = lambda sign: (c.root / "done").read_bytes().count(sign)
    start = lambda n: subprocess.Popen(
        [sys.executable, "-c", READERS, str(n)], env=c.env("west"), stdin=subprocess.PIPE, stdout=done
    )
    readers = [start(n) for n in range(8)]
    try:
        given(within(60, lambda: count(b"+") == 8), "the readers did not start")
        is_written.set(), [reader.stdin.close() for reader in readers]
        given(within(60, lambda: count(b".") >= 30), "nothing was read")
        if os.environ.get("CONTROL") != "1":
            (
                [os.kill(pid, signal.SIGSTOP) for pid in west],
                time.sleep(1.2),
                [os.kill(pid, signal.SIGCONT) for pid in west],
            )
        deadline, ended = time.monotonic() + 100, 0  # The link carries all of it in 30 s.
        while ended < SPANS and within(20, lambda: count(b".") > ended):
            given(time.monotonic() < deadline, "the reads are still going on")
            ended = count(b".")
    finally:
        [(reader.kill(), reader.wait()) for reader in readers]

    files = {f"/new{n}": os.urandom(1 << 20) for n in range(10)}
    [c.run("put", "-", path, data=contents) for path, contents in files.items()], c.run("sync", region="west")
    cat = c.attempt("cat", *files, "--timeout", "20s", region="west")
    promise(
        cat.stdout == b"".join(files.values()),
        f"{SPANS - ended} reads never ended. With no reader left, west cannot read a new file of 1 MiB: {cat.stderr.decode()}"
        f"{c.attempt('status').stdout.decode()}",
    )
