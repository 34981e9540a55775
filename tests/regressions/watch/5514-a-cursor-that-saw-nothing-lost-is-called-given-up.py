"""finding.md: `watch` says "given up" when "the cursor has seen changes that a promotion or a restore has taken back" (Z1).

It also says so of a cursor that has seen none. The directory is quiet from before a backup until the restore, and gets one
new file afterwards. That file's time is before the cursor's, since times come round again, so the listings differ. The
consumer must begin again, and takes every file a second time.

CONTROL=1 goes on from the cursor before the new file comes.
"""

import json
import os
import select
import shutil
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:

    def first_batch(*flags, then=lambda: None):
        watch = subprocess.Popen(
            [BINARY, "watch", "/ticks", "--json", *flags], env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        then()
        line = select.select([watch.stdout], [], [], 40)[0] and watch.stdout.readline()
        watch.kill()
        return json.loads(line) if line else None, watch.stderr.read().decode().strip()

    disks = {node["name"]: node["data_dir"] for node in c.nodes(role="meta")}
    c.run("mkdir", "/ticks")
    c.run("touch", "/ticks/old")
    for name, disk in disks.items():
        c.dev("stop", name)
    for name, disk in disks.items():
        shutil.copytree(disk, c.root / name)
    c.start(*disks)
    c.run("admin", "wait-healthy")
    time.sleep(25)
    c.run("touch", "/elsewhere")
    before, error = first_batch()
    given(before, error)

    for name, disk in disks.items():
        c.dev("stop", name)
    for name, disk in disks.items():
        shutil.rmtree(disk)
        shutil.copytree(c.root / name, disk)
    c.start(*disks)
    given(within(40, lambda: c.attempt("admin", "vouch", "--accept-loss", *disks).returncode == 0), "no vouch")
    publish = lambda: c.run("touch", "/ticks/new")
    if os.environ.get("CONTROL"):
        after, error = first_batch("--from", before["cursor"], then=lambda: (time.sleep(8), publish()))
    else:
        publish()
        after, error = first_batch("--from", before["cursor"])
    promise(
        after and after["changes"] == [{"name": "new", "change": "added"}],
        f"nothing in /ticks was taken back: {after or error}",
    )
