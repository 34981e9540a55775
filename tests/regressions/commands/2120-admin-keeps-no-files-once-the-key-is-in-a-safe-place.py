"""deployment.md: `authority.key` goes to "a safe place", and the admin commands "keep the files there up to date".

Once the key has been taken out of the directory, they leave its files as they are, exit with 0 and say nothing. After
`retire-region`, the `cluster.toml` that the operator is told to hand out still has the retired region as its default.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    east = [node["pid"] for node in c.nodes() if node["name"].startswith("east")]
    if not os.environ.get("CONTROL"):
        (c.dir / "authority.key").rename(c.root / "safe")
    c.run("admin", "move-primary", "west")
    retired = c.attempt("admin", "retire-region", "east", region="west")
    if (c.root / "safe").exists():
        (c.root / "safe").rename(c.dir / "authority.key")
    for pid in east:
        os.kill(pid, 9)
    promise(
        retired.returncode != 0 or '"east"' not in (c.dir / "cluster.toml").read_text(),
        f"it said {retired.stdout.decode().strip()!r}, and cluster.toml still begins with east",
    )
