#!/usr/bin/env python3
"""A limit: in a cut the region's past answers a write, if the mount may not trace the caller or the name is a directory's there.

Nothing is changed, any other write gives EROFS, and `sync` fails. Run as root.
"""
import errno
from rig import *

UNTRACED = ["setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace"]
if sys.argv[1:] != ["untraced"]:
    given(os.getuid() == 0, "run it as root")
    os.execvp(UNTRACED[0], [*UNTRACED, sys.executable, "-B", __file__, "untraced"])


def outcome(user, call):
    program = f"import os, sys\nos.setuid({user})\ntry: {call}\nexcept OSError as error: sys.exit(error.errno)"
    return errno.errorcode.get(subprocess.run([sys.executable, "-c", program], cwd=west).returncode, "done")


with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    east, west = c.mount("east"), c.mount("west")
    east.chmod(0o777), (east / "d").mkdir(), c.run("sync", region="west")
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "mkdir", "/d", region="west").returncode == 69), "the cut did not begin")
    (east / "f").touch(), (east / "d").rmdir()
    got = outcome(1000, "os.unlink('f')"), outcome(0, "os.mkdir('d')")
    promise(got == ("ENOENT", "EEXIST"), f"unlink and mkdir gave {got}")
    got = outcome(0, "os.unlink('f')"), outcome(1000, "os.mkdir('e')")
    promise(got == ("EROFS", "EROFS"), f"a traced unlink, and a mkdir that reaches the mount, gave {got}")
    promise(c.attempt("--timeout", "2s", "sync", region="west").returncode != 0, "sync succeeded in the cut")
    promise(os.listdir(east) == ["f"], "a write in the cut has changed something")
    print("held")
