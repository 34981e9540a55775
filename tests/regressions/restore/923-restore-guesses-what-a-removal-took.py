#!/usr/bin/env python3
"""Owed (H1): `restore` of a directory says which instant it has gone back to, and names the removals before that.

Instead: it guessed in silence. After `os.walk` it brought back a file that was removed just before, and it left out what
an interrupted run had taken, with no word of that.
"""

import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, promise

WALK = """import os
for top, _, names in os.walk('walked', False):
    [os.remove(f'{top}/{it}') for it in names], os.rmdir(top)"""
INTERRUPTED = """import os, shutil
unlink = os.unlink
os.unlink = lambda *a, **k: (unlink(*a, **k), os._exit(1))
shutil.rmtree('twice')"""

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    mount = c.mount()
    for top, names in ("walked", "12x"), ("twice/sub", "12"):
        (mount / top).mkdir(parents=True)
        for name in names:
            (mount / top / name).write_text("bytes")

    def files(top: str, *at: str) -> list[str]:
        return [it["path"] for it in c.json("ls", "-R", *at, top) if it["kind"] == "file"]

    def restore(top: str, code: int) -> dict[str, str]:
        """The paths that it has left out, each with a time at which it was there."""
        done = c.attempt("restore", top)
        promise(done.returncode == code, f"it exited with {done.returncode} for {top}: {done.stderr.decode()}")
        promise(said := done.stdout.decode(), "it names no instant")
        first, *rest = said.splitlines()
        promise(files(top) == files(top, "--at", first.split()[-1]), f"{top} holds {files(top)} after: {first}")
        return {path: at for at, path in map(str.split, rest[1:])}

    subprocess.run([sys.executable, "-c", INTERRUPTED], cwd=mount)
    interrupted, (taken,) = time.monotonic(), {"1", "2"} - {*os.listdir(mount / "twice/sub")}

    (mount / "walked/x").unlink()
    subprocess.run([sys.executable, "-c", WALK], cwd=mount, check=True)
    left_out = restore("/walked", 0)
    promise(files("/walked") == ["/walked/1", "/walked/2"], f"/walked came back with {files('/walked')}")
    promise([*left_out] == ["/walked/x"], f"it named {left_out}")

    time.sleep(max(0, interrupted + 32 - time.monotonic()))  # The pause is what is tested.
    shutil.rmtree(mount / "twice")
    left_out, whole = restore("/twice", 1), ["/twice/sub/1", "/twice/sub/2"]
    promise([*left_out] == [path := f"/twice/sub/{taken}"], f"it named {left_out}")
    c.run("restore", "--at", left_out[path], path)
    promise(files("/twice") == whole, "the file that it named did not come back")
    c.run("rm", "-r", "/twice"), c.run("restore", "--at", left_out[path], "/twice")
    promise(files("/twice") == whole, f"`restore --at` of the directory gave {files('/twice')}")
    print("ok")
