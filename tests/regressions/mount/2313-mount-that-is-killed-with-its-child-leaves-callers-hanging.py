#!/usr/bin/env python3
"""A limit: callers can hang if a mount is killed together with the child that would end its connection. `umount -f` frees them.

A file has grown while reads of its last page wait for storage. The mount drops that page, which a kill can end,
and then stores a byte in it, which none can. So one reader gives up, and the next takes the page in between.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from rig import Cluster, given, promise, within

SIZE, READERS = 5_000_100, 12
READER = f"import os, sys; fd = os.open(sys.argv[1], 0); print(fd, flush=True); input(); os.pread(fd, 10, {SIZE - 50})"


def of_threads(process, name):
    texts = []
    for path in Path(f"/proc/{process.pid}/task").glob(f"*/{name}"):
        with contextlib.suppress(OSError):
            texts.append(path.read_text())
    return " ".join(texts)


def let_read(reader):
    reader.stdin.write(b"\n")
    # The kernel does not always say where a thread waits, and the promise is owed anyway.
    within(3, lambda: "folio" in of_threads(reader, "wchan"))


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c, contextlib.ExitStack() as stack:
    a, b = c.mount(), c.mount()
    c.run("put", "-", "/f", data=os.urandom(SIZE))

    def start(*words, stdout=subprocess.PIPE):
        process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=stdout, stderr=subprocess.DEVNULL, bufsize=0)
        stack.callback(process.kill)
        return process

    stack.callback(subprocess.run, ["umount", "-f", a], stderr=subprocess.DEVNULL)
    readers = [start(sys.executable, "-c", READER, a / "f") for _ in range(READERS)]
    links = [f"/proc/{it.pid}/fd/{int(it.stdout.readline())}" for it in readers]
    for node in c.nodes(role="storage"):
        c.signal(node["name"], signal.SIGSTOP)
    let_read(readers[0])
    with (b / "f").open("ab") as file:
        file.write(b"line")
    start("sh", "-c", f"while stat -L {links[-1]}; do sleep 0.2; done", stdout=subprocess.DEVNULL)
    within(10, lambda: "folio" in of_threads(c.mounts[a], "wchan"))
    for reader in readers[1:]:
        let_read(reader)
    readers[0].kill()
    within(10, lambda: "invalidate_inode_pages" not in of_threads(c.mounts[a], "stack"))
    [os.kill(int(child), signal.SIGKILL) for child in of_threads(c.mounts[a], "children").split()]
    within(2, lambda: "filemap_get_folio" in of_threads(c.mounts[a], "stack"))
    c.mounts[a].kill()
    subprocess.run(["umount", "-f", a], stderr=subprocess.DEVNULL)
    promise(within(20, lambda: None not in [it.poll() for it in readers]), "readers still wait after `umount -f`")
