"""O6: a command that changes nodes, disks, settings or credentials can be run again wherever it was killed, and then does all its work."""

import os

from rig import Cluster, given, promise, within
from stepwise import at_each_step

DATA = os.urandom(5000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("put", "-", "/file", data=DATA)
    address = lambda: c.run("dev", "address", c.dir, "east").decode().strip()
    names = lambda: sorted(path.stem for path in (c.dir / "nodes").glob("*.toml"))
    founders, storage_address = names(), address()

    def stop_later(name):
        """A node that has been removed has no file left to be stopped by."""
        c.start(name)
        pid = c.nodes(name=name)[0]["pid"]

        def stop():
            os.kill(pid, 9)
            given(within(30, lambda: not os.path.exists(f"/proc/{pid}/exe")), f"{name} did not die")

        return stop

    def storage(admin, number):
        name = f"storage-{number}"
        admin(c, "add", name, storage_address, "--disk", f"../data/{name}/a:1GiB")
        admin(c, "add-disk", name, f"../data/{name}/b:1GiB")
        admin(c, "renew", name)
        stop = stop_later(name)
        try:
            listed = lambda: sum(disk["node"] == name for disk in c.json("admin", "disks"))
            promise(within(60, lambda: listed() == 2), f"the disks of {name} are not listed")
            admin(c, "accept-disks", name)
            admin(c, "drain", name)
            admin(c, "remove", name)
        finally:
            stop()
        promise(names() == founders, f"the files are {names()}")

    def settings(admin, number):
        admin(c, "bootstrap")
        admin(c, "vouch", "east-meta-1", "east-meta-2")
        admin(c, "set", "--retention", f"{number}h", "--trust-marks", "true")
        admin(c, "set", "--trust-marks", "false")
        c.run("issue", c.dir, "host", file := c.root / f"host-{number}.toml")
        admin(c, "revoke", file)
        promise(c.attempt("--cluster", file, "ls", "/").returncode != 0, "a revoked credential works")

    third = [("east-meta-3", c.nodes(name="east-meta-3")[0]["address"], stop_later("east-meta-3"))]
    spare = [address()]

    def voters(admin, number):
        (old, old_address, stop_old), new = third.pop(), f"meta-{number}"
        admin(c, "add", new, spare[0], "--data-dir", f"../data/{new}")
        third.append((new, spare.pop(), stop_later(new)))
        try:
            admin(c, "place", f"east-meta-1,east-meta-2,{new}")
            admin(c, "place", f"east-meta-1,east-meta-2,{old}")
            admin(c, "replace", old, new)
        finally:
            stop_old()
        spare.append(old_address)
        promise(old not in names() and new in names(), f"the files are {names()}")

    for scenario in storage, settings, voters:
        at_each_step(scenario)
        promise(c.attempt("admin", "wait-healthy", "--timeout", "90s").returncode == 0, c.run("status").decode())
        promise(c.run("cat", "/file") == DATA, "the file has changed")
