#!/usr/bin/env python3
"""Owed (P4, P1, M3, M5, E5): a retried request takes effect once at most, all machines' lines arrive, and in an outage a stream waits
and is saved once.

Instead, after a cut of over ten minutes a mount guesses from the file what became of a save that was under way as the cut began:
- a line that never arrived is dropped, though `fsync` returns 0, if another machine has appended the same bytes;
- a line that did arrive is appended again, if the log has been updated in place;
- a new file that did arrive is created again, if it has been moved away.

To spare the ten minutes, the voter's monotonic clock runs fast during the cut, and the cluster's time follows it. `--wait` waits
them out instead, with the same result. CONTROL=1 ends the cut within them.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = """
import os, sys, time
fd = os.open(sys.argv[1], int(sys.argv[2]))
def fsync():
    try:
        return os.fsync(fd)
    except OSError as error:
        return error.strerror
print("open", flush=True), input()
os.write(fd, b"done\\n")
print(fsync(), flush=True), input()
any(not (said := fsync()) or time.sleep(1) for _ in range(8))
print(said or os.close(fd), flush=True)
"""
FAST_CLOCK = """
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int done = syscall(SYS_clock_gettime, clock, time), rate = clock == CLOCK_MONOTONIC ? 25 : 1;
    long ns = time->tv_nsec * rate;
    time->tv_sec = time->tv_sec * rate + ns / 1000000000, time->tv_nsec = ns % 1000000000;
    return done;
}
int epoll_wait(int fd, struct epoll_event *events, int count, int ms) {
    return epoll_pwait(fd, events, count, ms > 0 ? ms / 25 + 1 : ms, 0);
}
"""

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2, "--rtt", 600) as c:
    c.run("mkdir", "/inbox", "/taken")
    (
        c.run("put", "-", "/tally", data=b"head\n"),
        c.run("put", "-", "/edited", data=b"head\n"),
        c.run("sync", region="west"),
    )
    east, west = c.mount(), c.mount("west", "--timeout", "8s")

    def writer(name, flags):
        command = [sys.executable, "-c", WRITER, west / name, str(os.O_WRONLY | flags)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        given(process.stdout.readline(), f"{name} cannot be opened")
        return process

    writers = tally, edited, new = (
        writer("tally", os.O_APPEND),
        writer("edited", os.O_APPEND),
        writer("inbox/job", os.O_CREAT),
    )
    edited.stdin.write(b"\n"), new.stdin.write(b"\n")
    deadline = time.monotonic() + 10
    while not all(it.exists() and b"done" in it.read_bytes() for it in (east / "edited", east / "inbox/job")):
        given(time.monotonic() < deadline, "the saves did not arrive")
    c.dev("cut", "west")
    tally.stdin.write(b"\n")
    said = [it.stdout.readline() for it in writers]
    given(all(b"timed out" in it for it in said), f"the saves are not in doubt: {said}")

    with open(east / "tally", "ab") as file:
        file.write(b"done\n")
    with open(east / "edited", "r+b") as file:
        file.write(b"HEAD")
    c.run("mv", "/inbox/job", "/taken/job")
    if "--wait" in sys.argv:
        time.sleep(10 if CONTROL else 625)
    else:
        shim = c.root / "clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=FAST_CLOCK.encode(), check=True)
        c.kill("east-meta-1")
        subprocess.run(
            [BINARY, "dev", "start", c.dir, "east-meta-1"], env={**c.env(), "LD_PRELOAD": str(shim)}, check=True
        )
        time.sleep(5 if CONTROL else 32)
        c.run("admin", "go-alone")  # A primary of two regions that has restarted in a cut waits for this.
        c.run("mkdir", "/later"), c.kill("east-meta-1"), c.start("east-meta-1"), c.run("admin", "go-alone")
    for n in range(40):  # Other work, which lets the shards drop their old answers.
        (east / "inbox/other").write_text(str(n)), (east / "other").write_text(str(n))
    time.sleep(5)
    c.dev("heal"), c.run("sync", region="west")

    said = [it.communicate(b"\n")[0] for it in writers]
    found = {it: c.attempt("cat", it).stdout for it in ("/tally", "/edited", "/inbox/job", "/taken/job")}
    owed = [b"head\ndone\ndone\n", b"HEAD\ndone\n", b"", b"done\n"]
    if said[0] != b"None\n":  # An error claims nothing.
        owed[0] = found["/tally"]
    promise(list(found.values()) == owed, f"the errors of fsync and close are {said}, and the files hold {found}")
    print("held")
