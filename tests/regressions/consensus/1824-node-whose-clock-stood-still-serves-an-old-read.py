#!/usr/bin/env python3
"""Owed (P7b, R1): once a save has returned 0, every client in the writer's region sees it, whatever the clocks do.

Instead: outside the primary, a node whose monotonic clock stood still while it was paused goes on reading under its
old lease. A virtual machine that is suspended behaves so. The control pauses the node with its clock running.
"""

import mmap
import os
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, promise

NODE = "west-meta-3"
# Takes the nanoseconds in the file $LOST_TIME off the monotonic clock, or with $ALL_CLOCKS off every one.
CLOCK = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static volatile long *lost;
    if (!lost) lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
    int done = syscall(SYS_clock_gettime, clock, time);
    int stands_still = clock == CLOCK_MONOTONIC || getenv("ALL_CLOCKS");
    long ns = time->tv_sec * 1000000000 + time->tv_nsec - (stands_still ? *lost : 0);
    time->tv_sec = ns / 1000000000, time->tv_nsec = ns % 1000000000;
    return done;
}
"""

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c, socket.socket() as nowhere:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", c.root / "clock.so", "-"], input=CLOCK.encode(), check=True)
    (c.root / "lost").write_bytes(bytes(8))
    lost, lost_ns = mmap.mmap(os.open(c.root / "lost", os.O_RDWR), 8), 0
    c.kill(NODE)
    os.environ.update(LD_PRELOAD=str(c.root / "clock.so"), LOST_TIME=str(c.root / "lost"))
    c.start(NODE)
    del os.environ["LD_PRELOAD"]
    c.run("admin", "wait-healthy")

    # The reader's mount reaches only that node of its region.
    nowhere.bind(("127.0.0.1", 0))
    others = [it["address"] for it in c.nodes(region="west", role="meta") if it["name"] != NODE]
    routes = "".join(f'"{it}" = "127.0.0.1:{nowhere.getsockname()[1]}"\n' for it in others)
    (c.root / "reader.toml").write_text(
        (c.dir / "cluster.toml").read_text().replace("[routes]\n", "") + f"\n[routes]\n{routes}"
    )
    reader, writer = c.mount("west", "--cluster", c.root / "reader.toml"), c.mount("west")
    pid = c.nodes(name=NODE)[0]["pid"]
    for turn in range(10):
        os.listdir(reader), time.sleep(1)
        os.kill(pid, signal.SIGSTOP), time.sleep(0.05)
        stopped_ns = time.monotonic_ns()
        (writer / str(turn)).touch()
        seen = ThreadPoolExecutor().submit((reader / str(turn)).exists)
        time.sleep(0.05)
        lost_ns += (time.monotonic_ns() - stopped_ns) * (os.environ.get("CONTROL") != "1")
        lost[:] = struct.pack("q", lost_ns)
        os.kill(pid, signal.SIGCONT)
        promise(seen.result(), "a file that was saved in this region was not found")
