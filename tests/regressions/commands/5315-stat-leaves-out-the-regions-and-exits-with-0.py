"""`stat --help`: "A file that you may read also has "regions": those that hold its bytes now".

While the replica set of a moved file's home is down, `stat --json` leaves the key out, says nothing, and exits with 0.
"""

import json
import os

from rig import Cluster, given, promise

with Cluster(
    "--regions", 1, "--meta-nodes", 2, "--replicas", 1, "--storage-nodes", 3, "--shards", 8, "--disk-size", "64MiB"
) as c:
    names = [f"file-{number}" for number in range(12)]
    for name in names:
        c.run("mkdir", f"/of-{name}")
        c.run("put", "-", f"/of-{name}/{name}", data=os.urandom(5000))
        c.run("mv", f"/of-{name}/{name}", f"/{name}")
    if not os.environ.get("CONTROL"):
        c.kill("east-meta-2")
    for name in names:
        done = c.attempt("stat", "--json", f"/{name}", "--timeout", "5s")
        given(done.returncode in (0, 75), f"stat exits with {done.returncode}")
        is_silent = done.returncode == 0 and "regions" not in json.loads(done.stdout) and not done.stderr
        promise(not is_silent, f"stat of /{name} exits with 0, with no regions and no word of that")
