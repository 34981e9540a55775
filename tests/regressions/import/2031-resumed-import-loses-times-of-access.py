"""I2: after a run that exits with 0, every entry has its times, "however many runs were killed before it". import.md says
that the time of access is kept.

The import's own reads move the source's times of access. So what a killed run had read and not saved, and each directory
that it had listed, gets the time of that run from the next one.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise

OLD = 1_000_000_000

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150) as c:
    source = c.root / "source"
    source.mkdir()
    files = [source / str(n) for n in range(50)]
    for file in [*files, c.root / "probe"]:
        file.write_bytes(b"x" * 5000)
        os.utime(file, (OLD, OLD))
    (c.root / "probe").read_bytes()
    given((c.root / "probe").stat().st_atime != OLD, "this file system keeps no times of access")
    if not os.environ.get("CONTROL"):
        first = subprocess.Popen([BINARY, "import", source, "/copy"], env=c.env("west"), stdout=subprocess.DEVNULL)
        while first.poll() is None and all(file.stat().st_atime == OLD for file in files):
            pass
        first.kill()
        first.wait()
    c.run("import", source, "/copy")
    moved = [file for file in (c.mount() / "copy").iterdir() if file.stat().st_atime != OLD]
    promise(not moved, f"{len(moved)} of {len(files)} files have the time of the killed run as their time of access")
