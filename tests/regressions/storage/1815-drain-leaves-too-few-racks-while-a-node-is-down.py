"""O16: "`admin drain` refuses to leave too few" racks. O6: it refuses what would break a promise.

Racks of 4, 2 and 2 storage nodes are just enough for 4+2, so no node of a small rack may go. But while any other node of a small rack
is down, as in a reboot, the drain is accepted and runs to its end. From then on the loss of one rack loses files.
"""

import os
import re

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 8, "--racks", 3, "--shards", 4, "--repair-grace", "15m") as c:
    # The nodes are dealt 3, 3 and 2. This makes it 1, 4, 7, 8 in rack-1; 2, 5 in rack-2; and 3, 6 in rack-3.
    config = c.dir / "nodes" / "east-storage-8.toml"
    config.write_text(re.sub(r"(?m)^rack = .*", 'rack = "rack-1"', config.read_text(), count=1))
    c.dev("stop", "east-storage-8")
    c.start("east-storage-8")
    c.run("admin", "wait-healthy", "--timeout", "90s")
    given(within(60, lambda: c.run("status").startswith(b"OK")), "the cluster did not settle")
    data = os.urandom(1 << 20)
    c.run("put", "-", "/file", data=data)
    refusal = c.attempt("admin", "drain", "east-storage-3")
    given(refusal.returncode == 1 and b"rack" in refusal.stderr, f"with all nodes up the drain gave {refusal}")

    down = [] if os.environ.get("CONTROL") else ["east-storage-2"]
    c.kill(*down)
    given(within(30, lambda: not down or b"silent" in c.run("admin", "disks")), "nobody missed the node")
    within(3, lambda: False)
    drain = c.attempt("admin", "drain", "east-storage-3", "--timeout", "60s")
    c.start(*down)
    print(f"drain: exit {drain.returncode}: {(drain.stdout + drain.stderr).decode().strip()[-200:]}")
    within(20, lambda: b"No answer" not in c.run("status"))
    status = c.run("status").decode()
    if "too few racks" in status:
        c.kill(*(f"east-storage-{n}" for n in (1, 4, 7, 8)))
        print("without rack-1, cat exits with", c.attempt("cat", "/file", "--timeout", "5s").returncode)
    promise(
        "too few racks" not in status,
        "the drain was accepted: " + " ".join(it for it in status.splitlines() if "too few racks" in it),
    )
