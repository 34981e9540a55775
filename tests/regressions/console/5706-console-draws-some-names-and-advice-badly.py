"""Owed (T5): what the console shows can be read, on a phone too.

Instead, a name of spaces is an invisible link, Top breaks a path into lines of a few letters at 390 px, advice has raw
backticks, and a dead storage node leaves its region's card once its blocks have been rebuilt. CONTROL=1 has a plain name, a wide
window and no dead node.
"""

import os

from console_rig import ask, browser, busy, console
from rig import Cluster, promise, within

CONTROL = os.environ.get("CONTROL")
PATH = "/experiments/checkpoints"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 2, "--repair-grace", "5s") as c:
    c.run("mkdir", "/plain" if CONTROL else "/   ")
    faults = []
    with console(c) as address, browser(address) as page:
        page.get_by_role("link", name="Files").click()
        if not page.locator("#entries a.directory").first.text_content().strip():
            faults.append("a name of spaces is invisible")

        page.set_viewport_size({"width": 1280 if CONTROL else 390, "height": 800})
        with busy(c, PATH):
            page.get_by_role("link", name="Top").click()
            height = page.locator("#top-directories .name", has_text=PATH).first.evaluate("it => it.offsetHeight")
        if height > 70:
            faults.append(f"a path of {len(PATH)} letters is {height} px high")

        page.get_by_role("link", name="Overview").click()
        if not CONTROL:
            c.kill("east-storage-4")
            page.locator("#safety", has_text="east-storage-4").wait_for()
        if "`" in page.locator("#safety").inner_text():
            faults.append("advice has backticks")
        lacks_node = lambda: (seen := ask(address, "overview")) and "east-storage-4" not in str(seen["regions"])
        if within(20, lacks_node):
            faults.append("the dead node has left its region's card")
    promise(not faults, "; ".join(faults))
