"""P1, M1 and M3: a close or `fsync` that returns 0 has saved all that was written. semantics.md "link" lets a link cost a log its
unsaved lines, but then "their save gives `EPERM`".

A process appends a line. Another mount links the file, and removes that link some seconds later. The process appends a second line.
Each `write`, the `fsync` and the close return 0, and the first line is not in the file: only the periodic save heard the error.

CONTROL=1 makes no link.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there = c.mount(), c.mount()
    for n in range(3):
        name, backup = f"log{n}", there / f"backup{n}"
        (here / name).write_bytes(b"0\n")
        try:
            with open(here / name, "ab", buffering=0) as log:
                log.write(b"1\n")
                if not os.environ.get("CONTROL"):
                    os.link(there / name, backup)
                time.sleep(6)
                backup.unlink(missing_ok=True)
                time.sleep(1)
                log.write(b"2\n")
                os.fsync(log.fileno())
        except PermissionError:
            continue
        saved = c.run("cat", f"/{name}")
        promise(saved == b"0\n1\n2\n", f"each write, the fsync and the close returned 0, and the file is {saved}")
