"""Owed (Y1, deployment.md): a Python file is saved when it is closed, and `put -` saves its input at its end. `abandon_after` limits
only "how long blocks are kept that have been uploaded and not saved".

Instead: a job opens its result and its log, runs for 31 hours, and only then writes a few bytes to each. Nothing of them was ever
uploaded. Every close fails with "left open for too long", and the bytes are gone, because somebody else's upload was given up
during the first hour. CONTROL=1 leaves that upload out.

The hours pass on a fast clock, which a preloaded library gives to the cluster's one metadata node.
"""

# Needs 3 cores

import mmap
import os
import subprocess
import time

import fsspec
from rig import BINARY, Cluster, given, promise

FAST_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long *shared; /* the seconds to add to every clock, and whether they are rising */
static int (*true_clock)(clockid_t, struct timespec *);
static long (*true_call)(long, ...);
__attribute__((constructor)) static void begin(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime"), true_call = dlsym(RTLD_NEXT, "syscall");
    shared = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("FAST_CLOCK"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!shared) begin();
    int done = true_clock(clock, time);
    if (clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID) time->tv_sec += shared[0];
    return done;
}
int epoll_wait(int fd, struct epoll_event *events, int most, int ms) {
    struct timespec soon = {0, 1000};
    return shared[1] && ms > 0 ? true_call(SYS_epoll_pwait2, fd, events, most, &soon, 0, 8) : epoll_pwait(fd, events, most, ms, 0);
}
long syscall(long number, ...) {
    long a[6]; va_list list; struct timespec until;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    if (!shared) begin();
    if (number == SYS_futex && (a[1] & 127) == 9 && a[3]) {
        until = *(struct timespec *)a[3], a[3] = (long)&until;
        until.tv_sec = until.tv_sec > shared[0] ? until.tv_sec - shared[0] : 0;
    }
    return true_call(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"""

with Cluster(
    "--regions",
    1,
    "--meta-nodes",
    1,
    "--storage-nodes",
    3,
    "--shards",
    1,
    "--repair-grace",
    "1000h",
    "--scrub-period",
    "14d",
) as c:
    c.run("admin", "set", "--abandon-after", "24h")  # The default, but for a dev cluster.
    shim, clock = c.root / "fast.so", c.root / "clock"
    clock.write_bytes(bytes(16))
    shared = memoryview(mmap.mmap(os.open(clock, os.O_RDWR), 16)).cast("q")
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-xc", "-o", shim, "-", "-ldl"], input=FAST_CLOCK.encode(), check=True
    )
    c.dev("stop", "east-meta-1")
    fast_env = {**c.env(), "LD_PRELOAD": str(shim), "FAST_CLOCK": str(clock), "TOKIO_WORKER_THREADS": "1"}
    subprocess.run([BINARY, "dev", "start", c.dir, "east-meta-1"], env=fast_env, check=True, capture_output=True)

    def hours() -> float:
        """The cluster's time, which a new file has in its id."""
        c.run("put", "--replace", "-", "/now")
        return int(c.json("stat", "/now")["id"][:12], 16) / 3600

    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    fs.pipe_file("/log", b"begun\n")
    result, log = fs.open("/result", "wb"), fs.open("/log", "ab")
    piped = subprocess.Popen([BINARY, "put", "-", "/piped"], env=c.env(), stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        time.sleep(3)
        if os.environ.get("CONTROL") != "1":
            try:
                with fs.open("/other", "wb") as other:
                    other.write(bytes(70 << 20))
                    raise InterruptedError
            except InterruptedError:
                time.sleep(2)

        while hours() < 30.5:
            shared[1], until = 1, time.monotonic() + 5
            while time.monotonic() < until:
                shared[0] += 1
                time.sleep(0.00005)
            shared[1] = 0
        given(c.attempt("admin", "wait-healthy").returncode == 0, "the cluster did not settle")

        failures, data = [], os.urandom(5000)
        for name, file, last in ("/result", result, data), ("/log", log, b"done\n"):
            try:
                file.write(last), file.close()
            except OSError as error:
                failures.append(f"{name}: {error}")
        said = piped.communicate(data)[1].decode().strip()
        failures += [f"`put -` exits with {piped.returncode}: {said}"] if piped.returncode else []
    finally:
        piped.kill()
    promise(not failures, "; ".join(failures))
    promise(
        [c.run("cat", it) for it in ("/result", "/log", "/piped")] == [data, b"begun\ndone\n", data],
        "a file has other bytes",
    )
    print("held")
