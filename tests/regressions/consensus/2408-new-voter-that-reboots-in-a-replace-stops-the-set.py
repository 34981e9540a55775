"""Owed (P6b, O6): calls go on while a dead voter is replaced, and a set waits only if those of its nodes that have not
rebooted are no majority (promises.md).

A dead voter is replaced, and the new machine loses power just then. The two healthy voters, a majority of the old set and
of the new one, stop serving. They do not serve again when the new machine is back and all three run.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

for attempt in range(4):
    with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
        names = [f"/d{n}" for n in range(24)]
        c.run("mkdir", *names)
        serves = lambda: all(
            c.attempt("put", "--replace", "-", f"{it}/f", "--timeout", "2s").returncode == 0 for it in names
        )
        c.kill("east-meta-3")
        c.run(
            "admin",
            "add",
            "east-meta-4",
            c.run("dev", "address", c.dir, "east").decode().strip(),
            "--data-dir",
            "../data/east-meta-4",
        )
        c.start("east-meta-4")
        replace = subprocess.Popen(
            [BINARY, "admin", "replace", "east-meta-3", "east-meta-4"],
            env=c.env(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        try:
            if CONTROL:
                given(replace.communicate(timeout=60) and replace.returncode == 0, "the replacement failed")
            else:
                any("left to move" in line for line in replace.stderr)
            c.power_off("east-meta-4")
            while_down = within(15, serves) and not within(2, lambda: not serves()) or within(15, serves)
            c.start("east-meta-4")
            once_back = within(30, serves)
            said = " ".join(c.attempt("status").stdout.decode().split())
            promise(
                while_down and once_back,
                f"served while the new node was down: {while_down}; within 30 s of its return: {once_back}. status: {said}",
            )
        finally:
            replace.kill()
print("held")
