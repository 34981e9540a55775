#!/usr/bin/env python3
"""P2: a write goes where its path leads in the primary, however far its own region is behind.

Each command here runs in the west, right after another has returned in the east. There is no fault. It walked its path in the
west's past, and took what it found there for the answer: `rm -f` exited with 0 and removed nothing, `touch` set no time,
`restore` brought back an older directory, and the others gave a no that had not been true since before they began.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    long = c.root / "long"
    long.write_bytes(bytes(5 << 20))

    # What the west has heard of, what it has not, its command, and what the directory must then hold.
    cases = [
        ("", "mkdir @/d", "rm -rf @/d", []),
        ("mkdir @/stage", "mv @/stage @/d", "rm -rf @/d", []),
        ("", "touch @/f", "rm -rf @/f", []),
        ("mkdir @/d", "touch @/d/f", "rm -r @/d", []),
        ("touch @/d", "rm @/d; mkdir @/d", "rm -r @/d", []),
        ("mkdir @/stage; touch @/stage/f", "mv @/stage @/d", "rm -f @/d/f", ["d"]),
        ("mkdir @/stage; touch @/stage/f", "mv @/stage @/d", "mv @/d/f @/g", ["d", "g"]),
        ("touch @/f", "mkdir @/d", "mv @/f @/d/", ["d", "d/f"]),
        ("", "mkdir @/d", "mkdir @/d/e", ["d", "d/e"]),
        ("", "mkdir @/d", "put - @/d/f", ["d", "d/f"]),
        ("mkdir @/d", "ln -s d @/l", "put - @/l/f", ["d", "d/f", "l"]),
        ("", "touch @/f", "chmod 600 @/f", ["f"]),
        ("", "touch @/f", "touch -d 2001-01-01T00:00:00Z @/f", ["f"]),
        ("touch @/f", "rm @/f", f"put {long} @/f", ["f"]),
        ("touch @/f", "rm @/f", "restore @/f", ["f"]),
        ("mkdir -p @/d/old; rm -r @/d; mkdir -p @/d/new", "rm -r @/d", "restore @/d", ["d", "d/new"]),
    ]

    def check(number):
        (heard, unheard, command, wanted), top = cases[number], f"/{number}"
        words = lambda line: line.replace("@", top).split()
        for line in ["mkdir @", *filter(None, heard.split(";")), "sync --region west", *unheard.split(";")]:
            c.run(*words(line))
        done = c.attempt(*words(command), region="west")
        given(done.returncode in (0, 1), done.stderr.decode())
        held = [it["path"].removeprefix(f"{top}/") for it in c.json("ls", "-R", top)]
        is_dated = "touch -d" not in command or c.json("stat", f"{top}/f")["mtime"].startswith("2001")
        if done.returncode or held != wanted or not is_dated:
            return f"after `{unheard}`, `{command}` exited with {done.returncode} and left {held} {done.stderr.decode().strip()}"

    with ThreadPoolExecutor(4) as pool:
        wrong = [it for it in pool.map(check, range(len(cases))) if it]
    promise(not wrong, "\n  ".join(["in the west", *wrong]))
    print("ok")
