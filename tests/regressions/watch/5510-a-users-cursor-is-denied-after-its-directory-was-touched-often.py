"""Z1, and finding.md: `watch` exits with "permission denied" when "you could not list the directory at some time since the cursor".

It also does so when the directory has had its times or an attribute set over 1,024 times since the cursor, though it was
open to all throughout. `rsync -a` sets the times at each run that brings a file, so one run a minute is enough within the
default retention period. The user cannot go on from the cursor, and root can.

CONTROL=1 sets the times 100 times.
"""

import json
import os
import select
import subprocess

from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    user = c.root / "user.toml"
    c.run("issue", c.dir, "user:1000:1000", user)

    def first_batch(*flags):
        command = [BINARY, "--cluster", user, "watch", "/ticks", "--json", *flags]
        watch = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        line = select.select([watch.stdout], [], [], 60)[0] and watch.stdout.readline()
        watch.kill()
        return json.loads(line) if line else None, watch.stderr.read().decode().strip()

    c.run("mkdir", "/ticks")
    c.run("chmod", "755", "/ticks")
    before, error = first_batch()
    given(before, error)
    c.run("touch", "/ticks/new")
    for _ in range(1 if os.environ.get("CONTROL") else 11):
        c.run("touch", *["/ticks"] * 100)
    after, error = first_batch("--from", before["cursor"])
    promise(
        after and after["changes"] == [{"name": "new", "change": "added"}],
        f"the directory had mode 755 throughout: {after or error}",
    )
