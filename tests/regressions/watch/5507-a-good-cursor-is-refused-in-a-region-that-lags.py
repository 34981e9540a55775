"""Z1, and finding.md: "keep the last cursor that you have dealt with, and go on from it in any region". `watch` "goes on through
outages", ends with "no such file or directory" when its directory is removed, and exits with 2 if "the cursor is damaged, or
another directory has the name now".

A region that has yet to reach the cursor's time judges it by its older tree. So a good cursor of a directory that was made,
rotated or opened shortly before gets a definite no: "no such file or directory", "not a cursor of this directory" or
"permission denied". Its owner then gives the cursor up. For an older directory the same region waits, and goes on.

It holds if each watch goes on once the cut has healed, or says "retry". CONTROL=1 lets the region catch up first.
"""

import json
import os
import select
import subprocess
import time

from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 4) as c:
    user, watches = c.root / "user.toml", []
    c.run("issue", c.dir, "user:1000:1000", user)

    def watch(region, *arguments):
        command = [BINARY, "--cluster", user, "--region", region, "watch", "--json", *arguments]
        watches.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        return watches[-1]

    def first_batch(process):
        line = select.select([process.stdout], [], [], 40)[0] and process.stdout.readline()
        return json.loads(line) if line else None

    try:
        c.run("mkdir", "/rotated", "/opened")
        c.run("chmod", "700", "/opened")
        c.run("sync", region="west")
        if not os.environ.get("CONTROL"):
            c.dev("cut", "west")
        c.run("mv", "/rotated", "/yesterday")
        c.run("mkdir", "/rotated", "/made")
        c.run("chmod", "755", *(paths := ["/made", "/rotated", "/opened"]))
        batches = [first_batch(watch("east", path)) for path in paths]
        given(all(batches), "no cursors")
        c.run("touch", *(f"{path}/new" for path in paths))
        if os.environ.get("CONTROL"):
            c.run("sync", region="west")
        resumed = {path: watch("west", path, "--from", batch["cursor"]) for path, batch in zip(paths, batches)}
        time.sleep(4)
        c.dev("heal")
        refused = []
        for path, process in resumed.items():
            if not first_batch(process):
                given(process.poll() is not None or process.wait(5), "a watch is silent")
                if process.returncode != 75:
                    refused.append(f"exit {process.returncode}: {process.stderr.read().decode().strip()}")
        promise(not refused, refused)
    finally:
        for process in watches:
            process.kill()
