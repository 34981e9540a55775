"""Owed (X10): names never reach a page as escapes.

Instead, Top shows U+202E as it is, so that the directory a<U+202E>fdp.exe reads aexe.pdf. Files spells it out.
CONTROL=1 looks at Files.
"""

import os

from console_rig import browser, busy, console
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    with busy(c, "/a\u202efdp.exe"), console(c) as address, browser(address) as page:
        tab, table = ("Files", "#entries") if os.environ.get("CONTROL") else ("Top", "#top-directories")
        page.get_by_role("link", name=tab).click()
        shown = page.locator(f"{table} .name", has_text="fdp.exe").first.inner_text()
    promise("\u202e" not in shown, f"{tab} shows {shown!a}")
