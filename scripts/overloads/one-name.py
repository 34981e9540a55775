"""6,000 callers each save a file and move it onto one name, all at once and with the default timeout.

One after another that takes about half of the timeout. No move may be refused or left unknown (Q2).
"""

import errno
import multiprocessing
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

from rig import Cluster, given, promise
from tidewater._native import Client

PROCESSES, CALLERS_EACH = 40, 150
OUTCOMES = {errno.ETIMEDOUT: "unknown", errno.EAGAIN: "retry", errno.EROFS: "refused"}


def job(cluster_file: str, number: int, all_ready: Barrier, results: Queue) -> None:
    client, go = Client(cluster_file, "east", timedelta(seconds=30), None, None), threading.Event()

    def publish(path: str) -> tuple[str, float]:
        go.wait()
        try:
            writer = client.create(path, True, None)
            writer.finish()
            writer.save()
            client.rename(path, "/shared/latest", True)
            outcome = "done"
        except OSError as error:
            outcome = OUTCOMES.get(error.errno or 0, str(error))
        return outcome, time.monotonic() - began

    client.make_dir(f"/job-{number}", 0o777)
    threading.stack_size(256 << 10)
    with ThreadPoolExecutor(CALLERS_EACH) as pool:
        ends = [pool.submit(publish, f"/job-{number}/{caller}") for caller in range(CALLERS_EACH)]
        all_ready.wait(60)
        began = time.monotonic()
        go.set()
    results.put([it.result() for it in ends])


with Cluster("--regions", 1, "--storage-nodes", 3) as c:
    c.run("mkdir", "/shared")
    fork = multiprocessing.get_context("fork")
    all_ready, results = fork.Barrier(PROCESSES), fork.Queue()
    cluster_file = str(c.dir / "cluster.toml")
    jobs = [fork.Process(target=job, args=(cluster_file, number, all_ready, results)) for number in range(PROCESSES)]
    for it in jobs:
        it.start()
    ends = [end for _ in jobs for end in results.get(timeout=150)]
    for it in jobs:
        it.join()
    outcomes, last = Counter(outcome for outcome, _ in ends), max(at for _, at in ends)
    done = Counter(int(at // 3) for outcome, at in ends if outcome == "done")
    print(f"{dict(outcomes)} in {last:.0f} s; moves done in each 3 s:", *(done[it] for it in range(int(last // 3) + 1)))
    given(c.attempt("check").returncode == 0, "the cluster is damaged")
    unknown, refused = outcomes["unknown"], outcomes["refused"]
    promise(not unknown + refused, f"load alone left {unknown} moves unknown, and got {refused} refused")
    print("the promise holds")
