"""finding.md: "keep the last cursor that you have dealt with, and go on from it". A quiet directory's cursor is renewed, so
that a watcher which was running a moment ago can go on (Z1).

`fs.watch` drops the batches that only renew the cursor. A consumer that has watched without a break, over a directory
that has been quiet for the retention period, cannot be restarted: its cursor is "older than the retention period". It has
to begin again, which gives every file a second time and never tells of what was removed meanwhile.

CONTROL=1 has the command do the watching.
"""

import json
import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, given, promise, within

RETENTION = 30
# It keeps the cursor of whatever the watch yields, as finding.md's example does.
CONSUMER = """
import fsspec, json, sys
for change in fsspec.filesystem("tidewater").watch("/ticks", sys.argv[1] or None):
    print(json.dumps({"cursor": change["cursor"], "changes": [change]}), flush=True)
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4, "--retention", f"{RETENTION}s") as c:

    def consume(cursor, until):
        command = [sys.executable, "-c", CONSUMER, cursor]
        if os.environ.get("CONTROL"):
            command = [BINARY, "watch", "/ticks", "--json", *(["--from", cursor] if cursor else [])]
        log = c.root / "log"
        with open(log, "w") as out:
            process = subprocess.Popen(command, env=c.env(), stdout=out, stderr=subprocess.PIPE, text=True)
        try:
            until(lambda name: name in log.read_text() or process.poll() is not None)
        finally:
            process.kill()
        return [json.loads(line) for line in log.read_text().splitlines()], process.stderr.read()

    c.run("mkdir", "/ticks")
    c.run("put", "-", "/ticks/friday", data=b"1")
    lines, errors = consume("", lambda has: (within(60, lambda: has("friday")), time.sleep(2 * RETENTION)))
    given(lines and not errors, f"the first run: {errors[-200:]}")
    stopped = time.monotonic()
    c.run("put", "-", "/ticks/monday", data=b"2")
    later, errors = consume(lines[-1]["cursor"], lambda has: within(30, lambda: has("monday")))
    away = time.monotonic() - stopped
    names = [change.get("name") for line in later for change in line["changes"]]
    given("monday" in names or away < RETENTION / 2, f"the restart took {away:.1f} s")
    promise(
        "monday" in names,
        f"a consumer that was away for {away:.1f} s of a retention of {RETENTION} s: {errors.strip().splitlines()[-1:]}",
    )
