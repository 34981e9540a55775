"""T2: when all is well again, `status` says OK and `admin wait-healthy` returns, with no operator. operations.md "Racks": a lost rack's
blocks "are spread again when it is back".

One disk is swapped in rack-1. Later rack-3 is lost and comes back with new disks. Every node and disk then answers and has room, but
many volumes keep three blocks in one rack and nothing moves them, so `status` stays DEGRADED and the loss of that rack loses files.
"""

import os
import re
import shutil
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 9, "--racks", 3, "--shards", 4, "--repair-grace", "3s") as c:

    def swap_disks(*numbers):
        names = [f"east-storage-{n}" for n in numbers]
        c.kill(*names)
        given(
            within(60, lambda: not any(name.encode() in c.run("admin", "disks") for name in names)),
            "the disks were not rebuilt",
        )
        for name in names:
            shutil.rmtree(c.dir / "data" / name)
        c.start(*names)  # This accepts the empty disks.
        given(
            within(30, lambda: all(name.encode() in c.run("admin", "disks") for name in names)),
            "the new disks were not taken",
        )

    def settled():
        """The verdict, once it is OK or has stood still for 40 s."""
        last, since = None, time.monotonic()
        while time.monotonic() - since < 40:
            lines = c.run("status").decode().splitlines()
            now = " ".join(it for it in lines if re.match(r"OK|DEGRADED|FAILING|\* ", it))
            if now != last:
                last, since = now, time.monotonic()
            if now.startswith("OK") and time.monotonic() - since > 12:
                break
            time.sleep(1)
        return last

    for n in range(30):
        c.run("put", "-", f"/{n}", data=os.urandom(300_000))
    if not os.environ.get("CONTROL"):
        swap_disks(1)
        given(settled().startswith("OK"), "the first swap did not end")
    swap_disks(3, 6, 9)
    verdict = settled()
    waited = c.attempt("admin", "wait-healthy", "--timeout", "5s")
    promise(
        verdict.startswith("OK"), f"nothing has moved for 40 s: {verdict} wait-healthy exits with {waited.returncode}"
    )
