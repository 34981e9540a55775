"""mounting.md, under `--cache`, when another machine has moved or replaced a directory `d`: "A create, removal or rename by a whole path
through `d` is checked, and nearly always goes where that leads now."

In the primary region, a thread that has last looked at a file in `d` gets no check for a plain create. Its file goes into the
directory that was moved away, every time.
"""

import os
import subprocess

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    there, here = c.mount(), c.mount("east", "--cache", "1m")
    astray = 0
    for job in map(str, range(20)):
        (there / job / "out").mkdir(parents=True)
        (there / job / "out" / "config").touch()
        for _ in range(2):
            if os.environ.get("CONTROL"):
                subprocess.run(["test", "-e", here / job / "out" / "config"], check=True)
            else:
                os.stat(here / job / "out" / "config")
        os.rename(there / job / "out", there / job / "published")
        (there / job / "out").mkdir()
        (here / job / "out" / "result").write_text("of the next run")
        astray += (there / job / "published" / "result").exists()
    promise(
        astray <= 2,
        f"{astray} of 20 files that were created as out/result, by a whole path, went into the directory that had been moved away",
    )
