"""M32: "From a mount's crash until the next one serves, a path gives an error, and never `ENOENT`."

The next `mount --snapshot` unmounts the dead one first, so the empty directory beneath shows for a moment.
"""

import collections
import multiprocessing
import os
import subprocess

from rig import BINARY, Cluster, given, promise, within


def poll(path, stop, results):
    seen = collections.Counter()
    while not stop.is_set():
        try:
            open(path).close()
        except OSError as error:
            seen[type(error)] += 1
    results.put(seen[FileNotFoundError])


def serves(point):
    return subprocess.run(["df", point], capture_output=True).returncode == 0 and (point / "data").exists()


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "/set")
    for path in ("/set/data", "/data"):
        c.run("put", "-", path, data=b"rows")
    c.run("snapshot", "create", "/set", "v1")
    flags = [] if os.environ.get("CONTROL") else ["--snapshot", "v1"]
    mnt = c.mount("east", *flags)
    given(serves(mnt), "the mount does not show the file")
    stop, results = multiprocessing.Event(), multiprocessing.SimpleQueue()
    poller = multiprocessing.Process(target=poll, args=(mnt / "data", stop, results), daemon=True)
    poller.start()
    try:
        for _ in range(8):
            c.mounts[mnt].kill()
            given(within(20, lambda: not serves(mnt)), "the killed mount still answers")
            c.mounts[mnt] = subprocess.Popen([BINARY, "mount", *flags, mnt], env=c.env(), stdout=subprocess.DEVNULL)
            given(within(30, lambda: serves(mnt)), "the next mount did not come up")
        stop.set()
        missing = results.get()
        promise(not missing, f"over 8 crashes and restarts, an open of a file that exists got ENOENT {missing} times")
    finally:
        c.mounts[mnt].kill()
        while subprocess.run(["umount", "-l", mnt], stderr=subprocess.DEVNULL).returncode == 0:
            pass
