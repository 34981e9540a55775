"""Owed (P11): a write that has timed out never takes effect after the same client's next write (design/retries.md).

A leader logs a removal, and is paused before another voter has it. The removal times out. The same client's next write, which
another replica set decides, succeeds, and after that the file is still read. Then the old leader returns, and the file is removed.
"""

import contextlib
import errno
import os
import signal
import threading
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"  # The other two have elected a leader before the old one returns.


def fails(call, *args):
    try:
        call(*args)
    except OSError as error:
        return error.errno


with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2) as c:
    client = lambda timeout: fsspec.filesystem(
        "tidewater", cluster=str(c.dir / "cluster.toml"), timeout=timeout, skip_instance_cache=True, auto_mkdir=False
    )
    c.run("mkdir", *(names := [f"/d{n}" for n in range(24)]))
    path = (
        next(it for it in names if int(c.json("stat", it)["id"], 16) % 2) + "/file"
    )  # On shard 1, while the root is on shard 0.
    for attempt in range(4):
        writer, reader, seen = client(3), client(0.1), []
        writer.pipe_file(path, b"saved"), reader.ls("/")
        c.run("admin", "wait-healthy", "--timeout", "30s"), time.sleep(3)
        shard, pids = c.json("status")["shards"][1], {it["name"]: it["pid"] for it in c.nodes()}
        leader = shard["leader"]
        first = (int(leader[-1]) - 1) // 3 * 3 + 1
        others = [name for n in range(first, first + 3) if (name := f"east-meta-{n}") != leader]
        writer.pipe_file(path, b"saved")

        for name in others:
            os.kill(pids[name], signal.SIGKILL)
        removal = fails(writer.rm_file, path)
        os.kill(pids[leader], signal.SIGSTOP)
        given(within(20, lambda: not fails(writer.pipe_file, "/next", b"next")), "the next write failed")

        c.start(others[0])
        pid = c.nodes(name=others[0])[0]["pid"]
        (starter := threading.Thread(target=c.start, args=[others[1]])).start()
        deadline = time.monotonic() + 20
        while not seen and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                seen.append(reader.cat_file(path))
        if CONTROL:
            c.run("put", "--replace", "-", path + "-beside")
        os.kill(pid, signal.SIGKILL)  # Before the two have held an election.
        starter.join(), os.kill(pids[leader], signal.SIGCONT)
        given(seen == [b"saved"], "the file was not read")
        given(
            within(30, lambda: c.attempt("put", "--replace", "-", path + "-beside").returncode == 0),
            "the set does not serve",
        )
        promise(
            c.attempt("cat", path).returncode != 1,
            f"rm ended with {errno.errorcode.get(removal)}, the next write succeeded, the file was then read, and now it is gone",
        )
        c.start(others[0])
    print("held")
