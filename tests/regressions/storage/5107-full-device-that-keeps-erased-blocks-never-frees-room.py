"""Owed (H5, O8): in a full cluster removals go on, and a storage node with `keep_erased` frees the room of removed files that much later.

A region is 83% full of short files when one of its four storage nodes dies. Repair fills the other devices, as it may, and the operator
removes every file. A block must be kept before it is erased, and keeping a short one means copying it, for which there is no room. So
nothing is ever erased. The cluster stays full for good, with no file in it, and `status` goes on saying "remove files".

CONTROL=1 runs the same without `keep_erased`. The script needs root.
"""

import contextlib
import os
import shutil
import subprocess

import fsspec
from rig import Cluster, given, promise, within

KEEP = () if os.environ.get("CONTROL") == "1" else ("--keep-erased", "2s")
FLAGS = "--regions 1 --storage-nodes 4 --shards 4 --retention 1s --repair-grace 2s --disk-size 128MiB"

with Cluster(*FLAGS.split(), *KEEP) as c, contextlib.ExitStack() as devices:
    nodes = c.nodes(role="storage")
    for node in nodes:  # Each gets a device of its disk's size.
        c.dev("stop", node["name"])
        shutil.copytree(node["data_dir"], c.root / node["name"])
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,huge=never", "tmpfs", node["data_dir"]], check=True)
        devices.callback(subprocess.run, ["umount", "-l", node["data_dir"]])
        shutil.copytree(c.root / node["name"], node["data_dir"], dirs_exist_ok=True)
        c.start(node["name"])
    c.run("admin", "wait-healthy")
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    for n in range(720):
        fs.pipe_file(f"/scratch/{n}", os.urandom(200_000))

    c.kill(nodes.pop()["name"])
    free_kib = lambda: [shutil.disk_usage(node["data_dir"]).free >> 10 for node in nodes]
    given(within(60, lambda: max(free_kib()) < 8192), f"repair has left {free_kib()} KiB free")
    within(15, lambda: max(free_kib()) < 200)

    c.run("rm", "-r", "/scratch")
    is_freed = within(60, lambda: min(free_kib()) >= 64 << 10)
    put = c.attempt("put", "-", "/new", data=os.urandom(20_000))
    promise(
        is_freed,
        f"a minute after all files were removed, the devices have {free_kib()} KiB free; a put says: {put.stderr.decode()}",
    )
