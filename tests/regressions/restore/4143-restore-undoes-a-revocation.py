"""Owed (X7): nothing is served to a credential once `admin revoke` has returned.

Instead it gets in again after the metadata is restored from before that, if no node that knew of it has kept running.
"""

from rig import Cluster, given, promise, within

VOTERS = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("issue", c.dir, "host", stolen := c.root / "stolen.toml")
    c.kill(*VOTERS)
    for name in VOTERS:
        c.back_up(name)
    c.start(*VOTERS)
    c.run("admin", "wait-healthy", "--timeout", "60s")
    c.run("admin", "revoke", stolen)
    c.power_off(*VOTERS)
    for name in VOTERS:
        c.restore(name)
    c.start(*VOTERS)
    given(
        within(60, lambda: c.attempt("ls", "/", "--timeout", "5s").returncode == 0), "the restored set does not serve"
    )
    promise(c.attempt("--cluster", stolen, "ls", "/").returncode != 0, "a revoked credential is served after a restore")
