#!/usr/bin/env python3
"""Owed: of two calls that set a file's mode, owner or group, the second counts, also if the first waits for its writer's save.

Instead the save overrode the second, even one that only repeated the file's old mode.
"""
import os
from rig import Cluster, given, promise

chmod = lambda mode: lambda file: os.chmod(file, mode)
chgrp = lambda gid: lambda file: os.chown(file, -1, gid)
# The calls in their order, each by the writer or by another mount, on a file of mode 640. Then the mode and group that are due.
CASES = {
    "the same mode again": ([("writer", chmod(0o644)), ("other", chmod(0o640))], (0o640, 0)),
    "the writer's is last": ([("other", chmod(0o600)), ("writer", chmod(0o644))], (0o644, 0)),
    "the writer's is last again": ([("writer", chmod(0o644)), ("other", chmod(0o600)), ("writer", chmod(0o664))], (0o664, 0)),
    "part of it holds at once": ([("writer", chmod(0o604))], (0o604, 0)),
    "another attribute": ([("writer", chmod(0o644)), ("other", chgrp(7))], (0o644, 7)),
    "the group": ([("writer", chgrp(5)), ("other", chgrp(7))], (0o640, 7)),
    "a later chgrp revives nothing": ([("writer", chmod(0o666)), ("other", chmod(0o640)), ("writer", chgrp(5))], (0o640, 5)),
}

given(os.getuid() == 0, "it needs root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for name, (calls, due) in CASES.items():
        (here / name).write_text("old"), (here / name).chmod(0o640)
        fd = os.open(here / name, os.O_WRONLY | os.O_TRUNC)
        for who, call in calls:
            call(fd if who == "writer" else there / name)
        os.write(fd, b"secret"), os.close(fd)
        for stat in (here / name).stat(), (there / name).stat():
            if (stat.st_mode & 0o777, stat.st_gid) != due:
                wrong.append(f"{name}: mode {stat.st_mode & 0o777:o}, group {stat.st_gid}")
    promise(not wrong, str(wrong))
    print("ok")
