#!/usr/bin/env python3
"""Owed (W2, W6): only a write that does not fit is refused, and a job can rewrite a file for ever in a quota that has room for two versions.

Instead, the third checkpoint and every later one get EDQUOT if the job's log has an unsaved line, and the files are in a directory below the
one that has the quota.

CONTROL=1: the job calls `fsync` after each line.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
SIZE = 1_000_000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/team/job"), c.run("quota", "set", "/team", "--bytes", SIZE * 5 // 2)
    job, outcomes = c.mount() / "team/job", []
    with open(job / "log", "ab", buffering=0) as log:
        for epoch in range(6):
            time.sleep(2.3)
            log.write(b"saving epoch %d\n" % epoch)
            if CONTROL:
                os.fsync(log)
            try:
                (job / "checkpoint").write_bytes(os.urandom(SIZE))
                outcomes.append("saved")
            except OSError as error:
                outcomes.append(error.strerror)
    given(outcomes[:2] == ["saved"] * 2, f"the first two checkpoints: {outcomes}")
    promise(set(outcomes) == {"saved"}, f"checkpoints of 1 MB, and a log of 90 bytes, in a quota of 2.5 MB: {outcomes}")
    print("held")
