"""O6, F2, F3: a command that changes the primary or a region can be run again wherever it was killed, and then does all its work."""

from rig import Cluster, given, promise, within
from stepwise import at_each_step

SHAPE = "--regions", 2, "--storage-nodes", 0, "--shards", 2

with Cluster(*SHAPE) as c:
    regions, saved = ["east", "west"], []

    def changed():
        regions.reverse()
        saved.append(f"/{len(saved)}")
        c.run("put", "-", saved[-1], data=b"saved", region=regions[1])
        for region in regions:
            promise(c.run("cat", *saved, region=region) == b"saved" * len(saved), f"{region} has lost a file")

    def move(admin, _):
        admin(c, "move-primary", regions[1])
        changed()
        admin(c, "go-alone")

    def promote(admin, number):
        (old, new), export = regions, c.root / f"export-{number}"
        c.dev("cut", old)
        c.run("put", "-", "/lost", data=b"lost", region=old)
        words = "promote", new, "--lost", old
        given(within(60, lambda: b"--yes" in c.attempt("admin", *words, region=new).stderr), "the cut is not noticed")
        admin(c, *words, "--yes", region=new)
        c.dev("heal")
        admin(c, "rejoin", old, "--export", export, "--yes", region=new)
        promise((export / "lost").read_bytes() == b"lost", "the export is wrong")
        changed()

    at_each_step(move)
    at_each_step(promote)


def retire(admin, _):
    with Cluster(*SHAPE) as c:
        admin(c, "retire-region", "west")
        left = [path.name for path in (c.dir / "nodes").glob("west*.toml")]
        promise(not left and "west" not in c.run("admin", "disks").decode(), f"west is not gone: {left}")
        promise(c.attempt("admin", "wait-healthy", "--timeout", "60s").returncode == 0, c.run("status").decode())


at_each_step(retire)
