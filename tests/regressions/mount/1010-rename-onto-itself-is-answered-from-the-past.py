#!/usr/bin/env python3
"""P2: in the west, `rename(f, f)` gives ENOENT if the east has just removed `f`, and 0 if there is any `f`.

Instead it returned 0 in both cases. The kernel sends the mount no request if both of its lookups find the same.
"""
from rig import *

# What the west has heard of, what it has not, the two paths, and whether the name is still there.
CASES = [
    ("touch f", "rm f", "f", "f", False),
    ("mkdir f", "rmdir f", "f", "./f", False),
    ("mkdir d; touch d/f; ln -s d l", "rm d/f", "d/f", "l/f", False),
    ("mkdir d new; touch d/f", "mv d old; mv new d", "d/f", "d/f", False),
    ("touch f", "", "f", "f", True),
    ("touch f g", "mv g f", "f", "f", True),
    ("touch f; mkdir d", "rm f; mv d f", "f", "f", True),
]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), []
    shell = lambda top, line: subprocess.run(["sh", "-ec", line], cwd=east / top, check=True)
    for n, (heard, unheard, source, target, is_there) in enumerate(CASES):
        for top, is_cached in (f"{n}", False), (f"{n}-cached", True):
            (east / top).mkdir(), shell(top, heard), c.run("sync", region="west"), os.chdir(west / top)
            is_cached and os.stat(source), shell(top, unheard)
            try:
                got = os.rename(source, target) is None
            except FileNotFoundError:
                got = False
            except OSError as error:
                got = error
            wrong += [f"{top}: rename({source}, {target}) after `{unheard}` gave {got}"] * (got != is_there)
    promise(not wrong, "\n".join(wrong))
    print("held")
