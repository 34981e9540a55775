"""Owed (O8: in a full cluster removals go on; H5: after the retention period the room of removed files is freed).

Another program takes the last free bytes of the storage devices. One small file is purged, which makes each disk move the rest of its
segment. That fails for want of room, having used up what was freed. Undoing it writes zeros to slots that were never written, which takes
room too, so it fails for ever, and every later erasure ends with that error before it has removed a long block. Removing all large files
then frees nothing, and the cluster stays full.

CONTROL=1 does not remove the small file.
"""

import contextlib
import os
import shutil
import subprocess

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with (
    Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--retention", "1s", "--disk-size", "128MiB") as c,
    contextlib.ExitStack() as devices,
):
    nodes = c.nodes(role="storage")
    for n in range(100):
        c.run("put", "-", f"/small{n}", data=os.urandom(20_000))
    for node in nodes:  # Each gets a device of its own. The restart also begins a new segment.
        c.dev("stop", node["name"])
        shutil.copytree(node["data_dir"], c.root / node["name"])
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m,huge=never", "tmpfs", node["data_dir"]], check=True)
        devices.callback(subprocess.run, ["umount", "-l", node["data_dir"]])
        shutil.copytree(c.root / node["name"], node["data_dir"], dirs_exist_ok=True)
        c.start(node["name"])
    c.run("admin", "wait-healthy")
    c.run("put", "-", "/young", data=os.urandom(20_000))
    c.run("mkdir", "/scratch")
    for n in range(20):
        c.run("put", "-", f"/scratch/{n}", data=os.urandom(4 << 20))
    for node in nodes:
        subprocess.run(["dd", "if=/dev/zero", f"of={node['data_dir']}/log", "bs=1M"], stderr=subprocess.DEVNULL)

    if not CONTROL:
        changed = lambda: {it: it.stat().st_mtime_ns for it in c.dir.glob("data/*/disk-1/packs/1.*")}
        before = changed()
        c.run("rm", "/small0")
        given(within(30, lambda: not changed().items() & before.items()), "the small file was not erased")
    c.run("rm", "-r", "/scratch")
    long_blocks = lambda: len(list(c.dir.glob("data/*/disk-1/blocks/*/*")))
    is_freed = within(60, lambda: not long_blocks())
    put = c.attempt("put", "-", "/new", data=os.urandom(20_000))
    promise(
        is_freed,
        f"a minute after 80 MiB were removed, {long_blocks()} of their 60 blocks remain; a put says: {put.stderr.decode()}",
    )
