#!/usr/bin/env python3
"""A full cluster of small disks has one disk after another replaced by an empty one of the same size.

Owed (O8): repair goes on in a full cluster. Instead: moves that could wait fill the new disk, and a volume that is left over
fits on none of the machines that may take it. It depends on where the blocks fell, so it does not show in every run.
"""
import itertools
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 8, "--shards", 4, "--disk-size", "16MiB", "--repair-grace", "2s") as c:
    for number in itertools.count():
        if (done := c.attempt("put", "-", f"/{number}", data=os.urandom(8_000_000 if number < 6 else 400_000))).returncode:
            break
    given(b"no space" in done.stderr, "the cluster did not fill")
    for node in c.nodes(role="storage")[:2]:
        c.kill(node["name"]), shutil.rmtree(node["data_dir"]), c.start(node["name"])
        done = c.attempt("admin", "wait-healthy", "--timeout", "100s")
        promise(done.returncode == 0, " ".join(done.stderr.decode().split()))
    print("held")
