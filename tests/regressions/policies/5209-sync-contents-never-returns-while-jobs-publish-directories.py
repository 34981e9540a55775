"""Owed (S2, `sync --help`): `sync --contents` waits for the files that the primary had at the call, and returns once they are here.

Instead, it waits for a moment in which no shard passes on any label, whatever has caused that. While jobs publish directories from scratch by a rename,
as policies.md advises, a far region never sees such a moment. The command fails with "retry" though nothing at all is left to copy.
The round trip is long so that three leaders do what the many of a large cluster would. CONTROL=1 has the jobs move their directories within scratch.
"""

import os
import threading
import time

from rig import Cluster, given, promise

TARGET = "/scratch/done" if os.environ.get("CONTROL") else "/pub"

with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 16, "--rtt", 400) as c:
    c.run("mkdir", "-p", "/scratch/done", "/pub")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("put", "-", "/pub/input", data=os.urandom(100_000))
    c.run("sync", "--contents", region="west")
    mount, until, published = c.mount(), time.monotonic() + 100, []

    def jobs(number):
        while time.monotonic() < until:
            name = f"job-{number}-{len(published)}"
            os.makedirs(mount / "scratch" / name / "out")
            os.rename(mount / "scratch" / name, f"{mount}{TARGET}/{name}")
            published.append(name)

    threads = [threading.Thread(target=jobs, args=(n,)) for n in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    began, before = time.monotonic(), len(published)
    synced = c.attempt("sync", "--contents", region="west")
    took, until = time.monotonic() - began, 0
    for thread in threads:
        thread.join()
    rate = (len(published) - before) / took
    given(c.attempt("sync", "--contents", region="west").returncode == 0, "`sync` fails on an idle cluster too")
    promise(
        synced.returncode == 0,
        f"beside {rate:.0f} renames a second, `sync --contents` ends after {took:.0f} s with: {synced.stderr.decode().strip()}",
    )
