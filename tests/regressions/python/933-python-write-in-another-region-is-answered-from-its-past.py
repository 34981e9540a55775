#!/usr/bin/env python3
"""P2: a write goes where its path leads in the primary, however far its own region is behind. Needs `import tidewater`.

Each call here runs in the west, right after a command has returned in the east. There is no fault. The reads that prepare
it came from the west's past: `makedirs` made nothing, `rm` of a pattern left a file, and others gave a no that was not true.
"""
from rig import *
import tidewater

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 600) as c:
    (local := c.root / "local").write_text("x")

    # What the west has heard of, what it has not, its call, and what the directory must then hold.
    cases = [
        ("touch @/f", "rm @/f", lambda fs, top: fs.pipe_file(f"{top}/f", b"x", mode="create"), ["f"]),
        ("mkdir @/d", "rmdir @/d", lambda fs, top: fs.makedirs(f"{top}/d", exist_ok=True), ["d"]),
        ("touch @/a1", "touch @/a2", lambda fs, top: fs.rm(f"{top}/a*"), []),
        ("", "touch @/f", lambda fs, top: fs.rm(f"{top}/f"), []),
        ("mkdir @/stage", "mv @/stage @/d", lambda fs, top: fs.rm(f"{top}/d", recursive=True), []),
        ("touch @/f", "mkdir @/d", lambda fs, top: fs.mv(f"{top}/f", f"{top}/d"), ["d", "d/f"]),
        ("touch @/f; mkdir @/d", "rmdir @/d", lambda fs, top: fs.mv(f"{top}/f", f"{top}/d"), ["d"]),
        ("", "mkdir @/d", lambda fs, top: fs.put(str(local), f"{top}/d"), ["d", "d/local"]),
    ]

    def check(number):
        (heard, unheard, call, wanted), top, raised = cases[number], f"/{number}", None
        fs = tidewater.TidewaterFileSystem(c.dir / "cluster.toml", region="west")
        fs.ls("/")
        for line in ["mkdir @", *filter(None, heard.split(";")), "sync --region west", unheard]:
            c.run(*line.replace("@", top).split())
        try:
            call(fs, top)
        except OSError as error:
            raised = error
        left = sorted(entry["path"][len(top) + 1 :] for entry in c.json("ls", "-R", top))
        return (raised or left != wanted) and f"case {number}, after `{unheard}`, raised {raised!r} and left {left}"

    wrong = list(filter(None, map(check, range(len(cases)))))
    promise(not wrong, "; ".join(wrong))
    print("held")
