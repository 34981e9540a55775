"""Owed (T3, `check --help`): `check --contents` reads every block, and finds every damaged one.

Instead it reads the storage nodes' page cache. All three copies of a file rot on their devices, and the check exits with 0. As soon as
the cached pages are gone, as after a reboot, the file cannot be read.

CONTROL=1 has the pages of the disks' files dropped before the check. The script needs root, and loop devices.
"""

import contextlib
import mmap
import os
import subprocess
from pathlib import Path

from rig import Cluster, given, promise, within


def tool(*words: object) -> None:
    given(subprocess.run(list(map(str, words))).returncode == 0, f"{words[0]} failed")


def forget_pages() -> None:
    for path in c.dir.glob("data/*storage*/disk-1/packs/*"):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


with (
    Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--scrub-period", "30d", "--disk-size", "64MiB") as c,
    contextlib.ExitStack() as undo,
):
    images = []
    for node in c.nodes(role="storage"):
        data, image, aside = Path(node["data_dir"]), c.root / f"{node['name']}.image", c.root / node["name"]
        c.dev("stop", node["name"])
        data.rename(aside), data.mkdir()
        tool("truncate", "-s", "128M", image), tool("mkfs.ext4", "-qF", image), tool("mount", "-o", "loop", image, data)
        undo.callback(subprocess.run, ["umount", "-l", data])
        (data / "lost+found").rmdir(), tool("cp", "-aT", aside, data)
        c.start(node["name"]), images.append(image)
    c.run("admin", "wait-healthy", "--timeout", "120s")

    contents = os.urandom(50_000)
    c.run("put", "-", "/f", data=contents)
    c.run("check", "--contents")
    for image in images:
        with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
            given(within(60, lambda: device.find(contents[100:132], 0) >= 0), "the block is not on the device")
            device[device.find(contents[100:132], 0)] ^= 1
    if os.environ.get("CONTROL") == "1":
        forget_pages()
    check = c.attempt("check", "--contents")
    forget_pages()
    cat = c.attempt("cat", "/f", "--timeout", "5s")
    given(cat.returncode != 0, "the file can be read")
    promise(
        check.returncode != 0,
        f"the check said {check.stdout.decode().strip()!r} and exited with 0; cat says: {cat.stderr.decode()}",
    )
