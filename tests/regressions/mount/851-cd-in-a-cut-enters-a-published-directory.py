#!/usr/bin/env python3
"""P2: after `mv /stage /published` has returned, `cd /stage && rm f` in another region cannot remove /published/f.

Instead a `cd` in a cut goes on unchecked, since reads must (P5), and a write from there after the cut has no path left to check.
"""
import subprocess
from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    east, west = c.mount("east"), c.mount("west")
    (east / "stage").mkdir(), (east / "stage/f").write_text("result"), c.run("sync", region="west")
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "sync", region="west").returncode), "the cut did not begin")
    (east / "stage").rename(east / "published")
    shell = subprocess.Popen(["sh", "-c", 'cd "$0" && echo && read go && rm f', west / "stage"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(shell.stdout.readline(), "`cd` fails in a cut")
    c.dev("heal")
    given(within(60, lambda: c.attempt("mkdir", "-p", "/healed", region="west").returncode == 0), "the cut did not end")
    given(within(60, lambda: subprocess.run(["mkdir", "-p", west / "healed/too"]).returncode == 0), "the mount cannot write")
    shell.communicate(b"go\n")
    promise((east / "published/f").exists(), "`cd /stage` began after the move, and `rm f` removed /published/f")
    print("ok")
