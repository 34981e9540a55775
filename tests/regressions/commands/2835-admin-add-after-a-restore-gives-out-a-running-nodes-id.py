"""Owed (O6, X1): no two nodes have one id, and `admin add` harms no other node.

Instead, after a restore that loses an `admin add`, the next one gives out the id of that node, which is still running. Or it
removes that node's configuration.
"""

from rig import Cluster, given, promise, within

VOTERS = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:

    def add(name):
        address = c.run("dev", "address", c.dir, "east").decode().strip()
        c.run("admin", "add", name, address, "--disk", f"../data/{name}/disk:1GiB")

    c.kill(*VOTERS)
    for name in VOTERS:
        c.back_up(name)
    c.start(*VOTERS)
    add("lost-1"), add("lost-2")
    c.kill(*VOTERS)
    for name in VOTERS:
        c.restore(name)
    c.start(*VOTERS)
    given(within(60, lambda: c.attempt("admin", "vouch", "--accept-loss", *VOTERS).returncode == 0), "cannot vouch")
    add("new")
    lines = [line for path in (c.dir / "issued").glob("*.toml") for line in path.read_text().splitlines()]
    roles = [line for line in lines if line.startswith('role = "storage:')]
    given(len(roles) == 3, f"the credentials are not on record: {roles}")
    promise(len(set(roles)) == 3, f"two nodes have one id: {roles}")
    promise((c.dir / "nodes/lost-2.toml").exists(), "the configuration of lost-2 was removed")
