"""P7, P7a and V2: another region shows each operation wholly or not at all, a mount never goes back in time, and `st_nlink` counts the names.

The primary removes one of a file's two names. A mount in west then shows `st_nlink` 1, and after that still finds the removed name.
No fault is needed.

CONTROL=1 watches from a mount in the primary region.
"""

import os
import threading
import time

from rig import Cluster, given, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east, watcher = c.mount("east"), c.mount("east" if os.environ.get("CONTROL") else "west")
    rounds, wrong = 100, 0
    for n in range(rounds):
        (east / f"d{n}").mkdir()
        (east / f"d{n}/f").write_text("x")
        os.link(east / f"d{n}/f", east / f"d{n}/g")
    c.run("sync", region="west")
    deadline = time.monotonic() + 100
    for n in range(rounds):
        directory = os.open(watcher / f"d{n}", os.O_RDONLY)
        given(os.stat("f", dir_fd=directory).st_nlink == 2, "the link has not arrived")
        remover = threading.Thread(target=os.unlink, args=[east / f"d{n}/g"])
        remover.start()
        while os.stat("f", dir_fd=directory).st_nlink == 2:
            given(time.monotonic() < deadline + 30, "the removal has not arrived")
        wrong += os.access("g", os.F_OK, dir_fd=directory)
        remover.join()
        os.close(directory)
        if time.monotonic() > deadline:
            break
    promise(not wrong, f"in {wrong} of {n + 1} removals f showed one link, and its other name was found after that")
