#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): after a close failed unheard, `rename` refuses only a file that lacks its bytes.

Instead it refused for an hour every file that appends made under that name, although the first had been removed.
"""
from rig import *

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    succeeds = lambda line: subprocess.run(["bash", "-c", line], cwd=mount, stderr=subprocess.DEVNULL).returncode == 0
    c.kill(*storage)
    given(succeeds("printf %09999d 1 > tmp && echo end >> tmp"), "the job failed")
    promise(not succeeds("mv tmp final"), "a file that lacks its beginning was moved")
    promise(succeeds("rm tmp && echo new >> tmp && mv tmp final"), "a file that was made anew could not be moved")
    promise(c.run("cat", "/final") == b"new\n", "the new file is wrong")
