#!/usr/bin/env python3
"""Owed (H1): `restore` brings back a directory as it was when its removal began.

Instead: for programs other than `rm` a mount goes by pauses of 30 s. A program that closes its listing before it removes the entries
(`os.walk`, `rsync --delete`) gets back a file that was removed just before. And what an interrupted `shutil.rmtree` took is left out.
"""
from rig import *

WALK = "import os\nfor top, _, names in os.walk('walked', False): [os.remove(f'{top}/{it}') for it in names], os.rmdir(top)"
INTERRUPTED = "import os, shutil; unlink = os.unlink; os.unlink = lambda *a, **k: (unlink(*a, **k), os._exit(1)); shutil.rmtree('twice')"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    mount = c.mount()
    for top, names in ("walked", "12x"), ("twice", "12"):
        (mount / top).mkdir()
        for name in names:
            (mount / top / name).write_text("bytes")

    def check(top):
        c.run("restore", f"/{top}")
        promise(sorted(os.listdir(mount / top)) == ["1", "2"], f"/{top} came back with {os.listdir(mount / top)}")

    (mount / "walked/x").unlink()
    subprocess.run([sys.executable, "-c", WALK], cwd=mount, check=True), check("walked")
    subprocess.run([sys.executable, "-c", INTERRUPTED], cwd=mount)
    time.sleep(32)  # The pause is what is tested.
    shutil.rmtree(mount / "twice"), check("twice")
