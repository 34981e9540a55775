#!/usr/bin/env python3
"""Owed (T1): a scrub finds rot on the disk, also in a block that the page cache still has whole.

Instead: the scrub reads the cache. The script needs root, and a loop device.
"""

import contextlib
import mmap
import os
import subprocess
from pathlib import Path

from rig import Cluster, given, promise, within

NODE = "east-storage-1"


def tool(*words: object) -> None:
    given(subprocess.run(list(map(str, words))).returncode == 0, f"{words[0]} failed")


with (
    Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--scrub-period", "5s", "--disk-size", "64MiB") as c,
    contextlib.ExitStack() as undo,
):
    data, image, aside = Path(c.nodes(name=NODE)[0]["data_dir"]), c.root / "image", c.root / "aside"
    c.dev("stop", NODE)
    data.rename(aside), data.mkdir()
    tool("truncate", "-s", "128M", image), tool("mkfs.ext4", "-qF", image), tool("mount", "-o", "loop", image, data)
    undo.callback(subprocess.run, ["umount", "-l", data])
    (data / "lost+found").rmdir(), tool("cp", "-aT", aside, data)
    c.start(NODE), c.run("admin", "wait-healthy", "--timeout", "120s")

    contents = os.urandom(50_000)
    c.run("put", "-", "/f", data=contents)
    with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        given(within(60, lambda: device.find(contents[100:132], 0) >= 0), "the block is not on the device")
        device[device.find(contents[100:132], 0)] ^= 1
    log = c.dir / "logs" / f"{NODE}.log"
    promise(within(60, lambda: "a block is damaged" in log.read_text()), "the scrub has found nothing")
    promise(c.run("cat", "/f") == contents, "the file has changed")
