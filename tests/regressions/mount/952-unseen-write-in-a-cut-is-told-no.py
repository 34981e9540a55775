#!/usr/bin/env python3
"""Owed (P5, M27): a write in a cut is refused, and a no to a write is the primary's.

Instead the region's past answers it, if the mount may not trace the caller or the name is a directory's there.
It exits with 3 if anything is changed, another write does not give EROFS, or `sync` succeeds. Run as root.
"""
import errno
from rig import *


def outcome(mount, call):
    program = f"import os, sys\ntry: {call}\nexcept OSError as error: sys.exit(error.errno)"
    return errno.errorcode.get(subprocess.run([sys.executable, "-c", program], cwd=mount).returncode, "done")


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west, untraced = c.mount("east"), c.mount("west"), c.untraced_mount("west")
    (east / "d").mkdir(), c.run("sync", region="west")
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "mkdir", "/d", region="west").returncode == 69), "the cut did not begin")
    (east / "f").touch(), (east / "d").rmdir()
    unseen = outcome(untraced, "os.unlink('f')"), outcome(west, "os.mkdir('d')")
    given(unseen[0] in ("EROFS", "ENOENT") and unseen[1] in ("EROFS", "EEXIST"), f"unlink and mkdir gave {unseen}")
    got = outcome(west, "os.unlink('f')"), outcome(untraced, "os.mkdir('e')")
    given(got == ("EROFS", "EROFS"), f"a traced unlink, and a mkdir that reaches the mount, gave {got}")
    given(c.attempt("--timeout", "2s", "sync", region="west").returncode != 0, "sync succeeded in the cut")
    given(os.listdir(east) == ["f"], "a write in the cut has changed something")
    promise(unseen == ("EROFS", "EROFS"), f"unlink and mkdir gave {unseen}")
