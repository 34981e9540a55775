"""Owed (P6c, Y1; python.md: `timeout` is "for how many seconds each call goes on trying"): a signal's handler that saves a
checkpoint ends, as a job's does when its scheduler warns it with SIGTERM or SIGUSR1.

Instead, if the signal comes while a write of another file is asking where to put its blocks, the handler's save waits for that
write, which lies beneath it on the same stack. It never ends, nor does any other thread's save. The metadata nodes stall for
half a second here, so that the signal finds that moment. CONTROL=1 sends it once the write has returned.
"""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

JOB = """
import os, signal, sys, fsspec
fs = fsspec.filesystem("tidewater", timeout=5)
signal.signal(signal.SIGUSR1, lambda *_: fs.pipe_file("/checkpoint", bytes(5000)))
with fs.open("/result", "wb") as file:
    print("open", flush=True)
    sys.stdin.readline()
    file.write(bytes(5 << 20))
    print("written", flush=True)
    sys.stdin.readline()
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    voters = [it["pid"] for it in c.nodes() if "meta" in it["name"]]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    job = subprocess.Popen([sys.executable, "-c", JOB], env=c.env(), bufsize=0, **pipes)
    try:
        given(job.stdout.readline() == b"open\n", "the job did not open its file")
        is_control = os.environ.get("CONTROL") == "1"
        for pid in voters:
            os.kill(pid, signal.SIGSTOP)
        job.stdin.write(b"\n")
        time.sleep(0.5)
        if not is_control:
            job.send_signal(signal.SIGUSR1)
        time.sleep(0.2)
        for pid in voters:
            os.kill(pid, signal.SIGCONT)
        if is_control:
            given(job.stdout.readline() == b"written\n", "the job did not write")
            job.send_signal(signal.SIGUSR1)
        job.stdin.write(b"\n")
        c.run("put", "-", "/other", data=bytes(5000))
        promise(
            within(45, lambda: job.poll() is not None), "with a timeout of 5 s, the handler's save hangs after 45 s"
        )
    finally:
        job.kill()
    promise(job.returncode == 0, f"on a healthy cluster the job exits with {job.returncode}")
    promise(c.run("cat", "/checkpoint") == bytes(5000) and c.run("cat", "/result") == bytes(5 << 20), "a file is wrong")
    print("held")
