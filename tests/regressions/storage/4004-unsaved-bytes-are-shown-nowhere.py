"""Owed (operations.md, "A full cluster"): `df` and `status` show the room that unsaved uploads take.

Instead a killed writer's blocks filled the region, and nothing said so.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

MIB = 1 << 20

with Cluster("--regions", 1, "--storage-nodes", 6, "--disk-size", "64MiB", "--shards", 4) as c:

    def shown() -> list[int]:
        return [it.get("unsaved_bytes", 0) for it in (c.json("df")[0], c.json("status")["regions"][0])]

    # The last 4 MiB stay in the writer's memory, and so two spans of 16 MiB are stored, with their parity.
    c.run("put", "-", "/saved", data=os.urandom(20 * MIB))
    writer = subprocess.Popen([BINARY, "put", "-", "/killed"], env=c.env(), stdin=subprocess.PIPE)
    writer.stdin.write(os.urandom(36 * MIB)), writer.stdin.flush()
    is_shown = within(40, lambda: min(shown()) >= 48 * MIB)
    writer.kill()
    promise(is_shown, f"with 48 MiB unsaved, `df` and `status` show {shown()}")

    names = [it["name"] for it in c.nodes(role="storage")]
    c.kill(*names), c.start(*names), c.run("admin", "wait-healthy")
    promise(within(40, lambda: min(shown()) >= 48 * MIB), f"after a restart they show {shown()}")

    c.run("admin", "set", "--abandon-after", "2s")
    promise(within(40, lambda: shown() == [0, 0]), f"after the sweep they show {shown()}")
    given(len(c.run("cat", "/saved")) == 20 * MIB, "the saved file is gone")
    print("held")
