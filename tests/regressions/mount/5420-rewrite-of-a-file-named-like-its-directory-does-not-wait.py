"""M30: with `--wait-for-primary`, a write that an outage would refuse waits for its end.

An open that rewrites `model/model`, by its full path, gets EROFS at once. One of `model/weights` waits, and succeeds.
"""

import os
import threading
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    west = c.mount("west", "--wait-for-primary", "2m")
    path = west / "model" / ("weights" if os.environ.get("CONTROL") else "model")
    path.parent.mkdir()
    path.write_text("epoch 1")
    c.dev("cut", "west")
    time.sleep(8)
    healer = threading.Timer(5, c.dev, ["heal"])
    healer.start()
    began = time.monotonic()
    try:
        path.write_text("epoch 2")
    except OSError as error:
        promise(
            False,
            f"the rewrite of {path.relative_to(west)} got {error.strerror} after {time.monotonic() - began:.1f} s",
        )
    finally:
        healer.join()
    promise(c.run("cat", f"/{path.relative_to(west)}") == b"epoch 2", "the rewrite is not there")
