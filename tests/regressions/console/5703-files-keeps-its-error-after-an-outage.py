"""Owed (T5): what the console says is so.

Instead, Files and Snapshots go on saying that the cluster does not answer after it is back, until they are reloaded.
CONTROL=1 looks at the overview.
"""

import os

from console_rig import ask, browser, console
from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    with console(c) as address, browser(address) as page:
        c.dev("down")
        page.get_by_role("link", name="Overview" if os.environ.get("CONTROL") else "Files").click()
        trouble = page.locator("#trouble")
        trouble.wait_for()
        said = trouble.inner_text()
        c.dev("up")
        given(within(90, lambda: ask(address, "directory?path=/")), "the console has not found the cluster again")
        promise(within(30, trouble.is_hidden), f"30 s after the cluster is back, the page still says {said!r}")
