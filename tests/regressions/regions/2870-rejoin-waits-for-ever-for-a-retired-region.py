"""P6c: no command hangs. Instead `admin rejoin` goes by the map that it began with, and waits for a region that has been retired since."""

import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("sync", region="west")
    c.kill(*(f"east-meta-{n}" for n in (1, 2, 3)))
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    words = [BINARY, "admin", "rejoin", "east", "--yes", "--lose-files", "--timeout", "10s"]
    rejoin = subprocess.Popen(words, env=c.env("west"), stderr=subprocess.PIPE)
    try:
        given(any(b"to catch up" in line for line in rejoin.stderr), "the rejoin does not wait")
        c.run("admin", "retire-region", "east", region="west")
        promise(within(30, lambda: rejoin.poll() == 1), f"the rejoin's exit code is {rejoin.poll()}")
    finally:
        rejoin.kill()
