"""M30: with `--wait-for-primary`, a write that an outage would refuse waits for its end. Only a call that could wait
under a directory's lock alone is refused.

`ftruncate` of a file that is open to append, as `open(path, "a").truncate(0)` makes it, gets EROFS at once.
"""

import os
import threading
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    west = c.mount("west", "--wait-for-primary", "2m")
    (west / "progress").write_text("epoch 1")
    file = open(west / "progress", "r+" if os.environ.get("CONTROL") else "a")
    c.dev("cut", "west")
    time.sleep(8)
    healer = threading.Timer(8, c.dev, ["heal"])
    healer.start()
    began = time.monotonic()
    try:
        file.truncate(0)
        file.write("epoch 2")
        file.close()
    except OSError as error:
        promise(False, f"the job got {error.strerror} after {time.monotonic() - began:.1f} s")
    finally:
        healer.join()
    promise(c.run("cat", "/progress") == b"epoch 2", "the write is not there")
