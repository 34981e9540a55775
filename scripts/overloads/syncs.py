"""A reader keeps 16,000 calls of `sync()` open in the west. No call of another user may fail (Q2). Each voter has one core."""

import contextlib
import multiprocessing
import os
import re
import threading
import time
from datetime import timedelta
from multiprocessing.synchronize import Barrier
from pathlib import Path

from cores import pin
from rig import Cluster, given, promise
from tidewater._native import Client

PROCESSES, THREADS_EACH, SECONDS = 40, 400, 45
CORES = sorted(os.sched_getaffinity(0))[:12]
given(len(CORES) >= 8, "it takes eight cores")
VOTERS, LEARNERS, LOAD = CORES[:3], CORES[3:5], CORES[5:]


def flood(cluster_file: str, all_ready: Barrier) -> None:
    client, go = Client(cluster_file, "west", timedelta(seconds=30), None, None), threading.Event()

    def call() -> None:
        go.wait()
        while True:
            with contextlib.suppress(OSError):
                client.sync()

    threading.stack_size(256 << 10)
    for _ in range(THREADS_EACH):
        threading.Thread(target=call, daemon=True).start()
    all_ready.wait(60)
    go.set()
    time.sleep(SECONDS)
    os._exit(0)


def most_memory_mb(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


os.sched_setaffinity(0, VOTERS)
with Cluster("--regions", 2, "--storage-nodes", 3) as c, contextlib.ExitStack() as stack:
    voters = c.nodes(role="meta", region="east")
    for node in c.nodes():
        pin(node["pid"], [VOTERS[voters.index(node)]] if node in voters else LEARNERS)
    pin(int((c.dir / "run/relay.pid").read_text().split()[0]), LEARNERS)
    c.run("issue", c.dir, "read-only:1000:1000", c.root / "reader.toml")
    os.sched_setaffinity(0, LOAD)
    fork = multiprocessing.get_context("fork")
    all_ready = fork.Barrier(PROCESSES + 1)
    jobs = [fork.Process(target=flood, args=(str(c.root / "reader.toml"), all_ready)) for _ in range(PROCESSES)]
    for job in jobs:
        job.start()
        stack.callback(job.kill)
    all_ready.wait(60)
    os.sched_setaffinity(0, LEARNERS)
    began = time.monotonic()
    codes: list[int] = []
    while time.monotonic() < began + SECONDS - 12:
        time.sleep(2)
        codes.append(c.attempt("--timeout", "10s", "mkdir", f"/probe-{len(codes)}").returncode)
    for job in jobs:
        job.join()
    peaks = {it["name"]: most_memory_mb(it["pid"]) for it in c.nodes(role="meta")}
    print(f"exits of mkdir in the primary: {codes}; the most memory in MB: {peaks}")
    promise(not any(codes), f"{sum(map(bool, codes))} of {len(codes)} calls of another user failed beside the flood")
    print("the promise holds")
