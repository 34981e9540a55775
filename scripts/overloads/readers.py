"""Q2: one user's flood fails no call of another, and `status` never calls a busy node dead.

A job of 400 clients starts, and each reads files of 8 MB, which fills the storage nodes' cores. With bug 5004 such a node finished
only a few dozen handshakes a second, so another user's `put` was refused. It is a row of `bench-trouble`.
"""

import concurrent.futures
import contextlib
import json
import os
import subprocess
import time

from cores import pin, pinned
from rig import BINARY, Cluster, given, promise

CLIENTS, SECONDS = 400, 40
WORKLOAD = """
tree = { files = 64, files_with_contents = 64, depth = 3, files_per_directory = { median = 16, p99 = 40 }, file_bytes = { median = 8_000_000, p99 = 9_000_000 } }
traffic = { zipf = 0, shared_directories = 1 }
mix = { read = 100 }
"""
CORES = sorted(os.sched_getaffinity(0))[:12]
given(len(CORES) >= 8, "it takes eight cores")
STORAGE, OTHERS, LOAD = CORES[:2], CORES[2:4], CORES[4:]


def put(name: object) -> tuple[int, float, str]:
    """As the other user. Returns the exit code, the seconds and the message."""
    began, words = time.monotonic(), ["--cluster", c.root / "2000.toml", "--timeout", "15s"]
    done = c.attempt(*words, "put", "-", f"/2000/{name}", data=os.urandom(100_000))
    return done.returncode, round(time.monotonic() - began, 1), done.stderr.decode().strip()


os.sched_setaffinity(0, CORES[:4])
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 16) as c, contextlib.ExitStack() as stack:
    for user in (1000, 2000):
        c.run("issue", c.dir, f"user:{user}:{user}", c.root / f"{user}.toml")
        c.run("mkdir", f"/{user}")
        c.run("chown", f"{user}:{user}", f"/{user}")
    (c.root / "reads.toml").write_text(WORKLOAD)
    job = ["bench", "run", c.root / "reads.toml", "--cluster", c.root / "1000.toml"]
    job += "--top /1000 --seed 1 --json --only".split()
    c.run(*job, "set-up")
    for node in c.nodes():
        pin(node["pid"], STORAGE if node["role"] == "storage" else OTHERS)
    os.sched_setaffinity(0, OTHERS)

    given(put("before")[0] == 0, "a put fails before the load")
    job += f"load --clients {CLIENTS} --in-flight {CLIENTS} --warm-up 0s --duration {SECONDS}s --timeout 60s".split()
    readers = subprocess.Popen(pinned(LOAD, BINARY, *job), env=c.env(), stdout=subprocess.PIPE)
    stack.callback(readers.kill)
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        time.sleep(3)
        begun = []
        for number in range(10):
            time.sleep(1)
            begun.append(pool.submit(put, number))
        status = c.attempt("status").stdout.decode()
        puts = [it.result() for it in begun]
    report = json.loads(readers.communicate()[0])
    print(
        f"the job read {report['read_mb_per_s']:.0f} MB/s, with {report['errors']} errors;",
        f"the puts took {min(it[1] for it in puts)} to {max(it[1] for it in puts)} s; status said {status.split()[:1]}",
    )
    given(c.attempt("check").returncode == 0 and not report["wrong_answers"], "the cluster is damaged")
    failed = [it for it in puts if it[0]]
    promise(not failed, f"{len(failed)} of 10 puts of another user failed beside the reads: {failed[:1]}")
    promise("cannot be read" not in status and "No answer" not in status, f"status says: {status}")
    given(report["read_mb_per_s"] > 200, "the load was too weak")
