"""Owed (O6, P6d): retiring a region "is refused if it has the only copy of a file".

Instead, a lost region that is back is retired with no word of the writes that only it has confirmed, and `rejoin --export` is refused afterwards.
"""

from rig import Cluster, promise

EAST, WEST = "east-meta-1", "west-meta-1"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/shared")
    c.run("sync", region="west")
    c.kill(WEST)
    c.run("put", "-", "/result", data=b"42")
    c.kill(EAST)
    c.start(WEST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west")
    c.start(EAST)

    refused = c.attempt("admin", "retire-region", "east", region="west")
    promise(refused.returncode == 1 and refused.stdout == b"/result\n", f"only the east has /result: {refused}")
    c.run("admin", "rejoin", "east", "--export", c.root / "saved", region="west")
    promise(b"42" in [it.read_bytes() for it in (c.root / "saved").rglob("result")], "the export lacks the file")
    c.run("admin", "retire-region", "east", "--lose-files", region="west")
