"""Owed (`sync --help`): `--contents` waits "for as long as copying makes progress".

Instead, only a whole file counted as progress. So it exited with 75 whenever one file took longer than the timeout, though its bytes arrived all the while.
East's storage nodes are slowed here, and the timeout is short, so that 1000 MiB stand for the tens of gigabytes that outlast the usual 30 s. The control has neither.

Nodes that are slowed so much can be taken for dead, and then the copy does stand still. So each wait that gives up is judged by what arrived just before its end.
"""

import contextlib
import os
import signal
import threading
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
SLOWED_SECONDS = 60
# The timeout, and the longer one of a wait that has seen progress and so has lasted longer than `SHORT_WAIT`.
TIMEOUT, LONG_TIMEOUT, SHORT_WAIT = 2, 15, 10
# A command decides a moment before it is seen to end.
MOMENT = 0.5

with Cluster("--regions", 2, "--storage-nodes", 6, "--shards", 4, "--rtt", 150, "--repair-grace", "1h") as c:
    sources, is_over = [it["pid"] for it in c.nodes() if it["name"].startswith("east-storage")], threading.Event()
    samples: list[tuple[float, int, float]] = []

    def stored() -> int:
        blocks = 0
        for path in c.dir.glob("data/west-storage-*/**/*"):
            with contextlib.suppress(FileNotFoundError):
                blocks += path.stat().st_blocks
        return blocks >> 11

    def slow_down() -> None:
        until = time.monotonic() + SLOWED_SECONDS
        while not is_over.is_set() and not CONTROL and time.monotonic() < until:
            for number, pause in ((signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.003)):
                for pid in sources:
                    os.kill(pid, number)
                time.sleep(pause)

    def watch() -> None:
        while not is_over.wait(0.1):
            samples.append((time.monotonic(), stored(), time.monotonic()))

    def arrived_between(start: float, end: float) -> int:
        seen = [mebibytes for began, mebibytes, ended in samples if start <= began and ended <= end]
        return seen[-1] - seen[0] if seen else 0

    c.dev("cut", "west")
    c.run("put", "-", "/large", data=os.urandom(1 << 20) * 1000)
    threads = [threading.Thread(target=it, daemon=True) for it in (slow_down, watch)]
    try:
        for thread in threads:
            thread.start()
        c.dev("heal")
        given(within(SLOWED_SECONDS + 60, lambda: stored() > 10), "the copying does not begin")
        deadline = time.monotonic() + SLOWED_SECONDS + 120
        while True:
            began = time.monotonic()
            done = c.attempt("sync", "--contents", "--timeout", "30s" if CONTROL else f"{TIMEOUT}s", region="west")
            ended = time.monotonic()
            if done.returncode == 0:
                break
            time_limit = TIMEOUT if ended - began < SHORT_WAIT else LONG_TIMEOUT - 3
            arrived = arrived_between(max(began, ended - time_limit), ended - MOMENT)
            promise(
                done.returncode == 75 and arrived <= 20 and ended < deadline,
                f"it exited with {done.returncode} after {ended - began:.0f} s ({done.stderr.decode().strip()}), and west stored {arrived} MiB of the file in the last {time_limit} s",
            )
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
    print("held")
