"""finding.md: "A watch follows its directory through moves", and its example reads `change["path"]` of each added file (Z1).

`fs.watch` goes on joining names to the path that the directory had at the start. After the daily rotation
(`mv /ticks /ticks.old; mkdir /ticks`) it says that /ticks/NAME was added when /ticks.old/NAME was. The example then reads
another directory's file of that name, or gets FileNotFoundError.

It holds if the path leads to the file that was added, or if the watch ends with an error. CONTROL=1 leaves the move out.
"""

import os

import fsspec
from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    fs.pipe_file("/ticks/0930", b"monday 0930")
    changes = fs.watch("/ticks")
    given(next(changes)["name"] == "0930", "the first change")
    watched = "/ticks"
    if not os.environ.get("CONTROL"):
        watched = "/ticks.old"
        fs.rename("/ticks", watched)
        fs.pipe_file("/ticks/1600", b"tuesday 1600")
    fs.pipe_file(f"{watched}/1600", b"monday 1600")
    try:
        change = next(changes)
    except OSError:
        raise SystemExit(0) from None
    given((change["name"], change["change"]) == ("1600", "added"), change)
    if "path" in change:
        read = fs.cat_file(change["path"])
        promise(
            read == b"monday 1600",
            f"{watched}/1600 was added, but the change has the path {change['path']}, which holds {read}",
        )
