"""Y4, and python.md: "A recursive `copy`, `get` or `cat` lists each named path", and raises rather than leave out a source.

If the sources and the targets are both lists, `copy`, `get` and `put` with `recursive=True` make an empty directory for
each source, copy nothing that is in it, and raise nothing. `mv` with the same two lists moves everything.

It holds if the files arrive, or if the call raises. CONTROL=1 makes one call for each pair.
"""

import os

import fsspec
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    fs, local = (
        fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")),
        fsspec.filesystem("file", auto_mkdir=True),
    )
    empty = []
    for call, source, target in [(fs.copy, fs, fs), (fs.get, fs, local), (fs.put, local, fs)]:
        top = f"{c.root}/{call.__name__}"
        sources, targets = [f"{top}/train", f"{top}/test"], [f"{top}/train-2", f"{top}/test-2"]
        source.pipe({f"{it}/part": b"rows" for it in sources})
        try:
            for pair in zip(sources, targets) if os.environ.get("CONTROL") else [(sources, targets)]:
                call(*pair, recursive=True)
        except (OSError, ValueError):
            continue
        if not all(target.exists(f"{it}/part") for it in targets):
            empty.append(call.__name__)
    promise(not empty, f"{empty} with recursive=True returned, and the targets are empty")
