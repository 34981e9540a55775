"""X3: a `host` credential, which every compute node has, cannot purge history or set a limit to which it would give way.

Nor can a credential for root. Each attempt is logged with its role.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--retention", "7d") as c:
    prices = os.urandom(1 << 20)
    c.run("mkdir", "/data", "/limited")
    c.run("quota", "set", "/limited", "--bytes", "1GB")
    c.run("put", "-", "/data/prices", data=prices)
    c.run("chown", "-R", "1000:1000", "/data")
    c.run("rm", "/data/prices")
    c.run("sync", "--contents", region="west")
    for role in ("host", "user:0:0"):
        c.run("issue", c.dir, role, file := c.root / f"{role}.toml")
        for region in ("east", "west"):
            for words in (
                ("purge", "/", "--all-users"),
                ("purge", "/", "--user", 1000),
                ("purge", "/limited"),
                ("set", "/data", "--bytes", "1MB"),
                ("remove", "/limited"),
            ):
                done = c.attempt("--cluster", file, "quota", *words, region=region)
                # After a try that got no answer, the client cannot know that it was refused too.
                is_refused = done.returncode in (1, 74) and b"credential does not allow" in done.stderr
                promise(is_refused, f"as {role} in {region}, {words} exits with {done.returncode}: {done.stderr}")
    limits = [(it["path"], it["max_bytes"]) for it in c.json("quota", "list")]
    promise(limits == [("/limited", 10**9)], f"the quotas have changed: {limits}")
    c.run("restore", "/data/prices")
    promise(c.run("cat", "/data/prices") == prices, "the removed file is not whole")

    logs = "".join(path.read_text() for path in (c.dir / "logs").glob("*-meta-*")).splitlines()
    for what in ("asks for a purge", "asks to change a quota"):
        promise(any(what in line and "host" in line for line in logs), f"no log says that a host {what}")

    c.run("rm", "/data/prices")
    c.run("issue", c.dir, "user:1000:1000", owner := c.root / "owner.toml")
    c.run("--cluster", owner, "quota", "purge", "/")
    promise(c.attempt("restore", "/data/prices").returncode == 1, "its owner cannot purge it")
