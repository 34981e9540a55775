"""F7: `admin rejoin` lists every change, however long the region has run on, and its export records directories' attributes too.

Instead it lists no removal of a quota, nor a `chmod` of a directory once the retention has passed.
"""

import json

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--retention", "2s") as c:
    c.run("admin", "set", "--region-grace", "1s")
    c.run("mkdir", "/closed", "/freed", "/same")
    for path in ("/freed", "/same"):
        c.run("quota", "set", path, "--bytes", "1MB")
    c.run("sync", region="west")
    c.dev("cut", "east")
    c.run("chmod", "700", "/closed")
    c.run("quota", "remove", "/freed")
    c.run("mkdir", "-p", "/new/empty")
    c.run("chmod", "2750", "/new")
    c.run("put", "-", "/scratch")
    c.run("rm", "/scratch")
    given(within(60, lambda: b"{" not in c.attempt("history", "/scratch", "--json").stdout), "nothing is pruned")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.run("mkdir", "/western", region="west")
    c.run("quota", "set", "/western", "--bytes", "1MB", region="west")
    c.dev("heal")
    out = c.root / "out"
    lines = c.run("admin", "rejoin", "east", "--export", out, region="west").decode().splitlines()
    promise(sorted(lines) == ["/new/empty", "attributes: /closed", "quota: /freed"], f"it lists {lines}")
    notes = [json.loads(line) for it in out.glob(".changes-*.jsonl") for line in it.read_text().splitlines()]
    modes = {it["path"]: it.get("mode") for it in notes}
    promise((modes.get("/closed"), modes.get("/new")) == ("0700", "2750"), f"it records {notes}")
