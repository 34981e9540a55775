"""Owed (H5, P10, P6b): after the retention period the room of old versions is freed in every region, and every saved file is copied to every region.

West is smaller than east, and fills. The large files are then replaced by small ones, so that all that is listed needs under a third of west's room.
Instead of recovering, west stays full for good: an old version is kept until its replacement has been copied, and no replacement can be copied until an old version goes.
The control replaces the files before west is full.
"""

import os

from rig import Cluster, given, promise, within

CONTROL, MIB = os.environ.get("CONTROL") == "1", 1 << 20

with Cluster("--regions", 2, "--storage-nodes", 6, "--shards", 4, "--disk-size", "32MiB", "--retention", "2s") as c:
    c.run("admin", "set", "--region-grace", "2s")
    for name in [f"west-storage-{n}" for n in range(1, 7)]:
        config = c.dir / "nodes" / f"{name}.toml"
        given(f"size = {32 * MIB}" in config.read_text(), "the configuration has no such size")
        (
            c.dev("stop", name),
            config.write_text(config.read_text().replace(f"size = {32 * MIB}", f"size = {16 * MIB}")),
            c.start(name),
        )
    is_copied = lambda wait: c.attempt("sync", "--contents", "--timeout", wait, region="west").returncode == 0

    files = [f"/large-{n}" for n in range(10 if CONTROL else 14)]
    for path in files:
        c.run("put", "-", path, data=os.urandom(4 * MIB))
    given(is_copied("30s"), "the large files were not copied")
    for n in range(5):
        c.run("put", "-", f"/other-{n}", data=os.urandom(MIB))
    given(is_copied("10s") == CONTROL, "west is not as full as was meant")

    for path in files:
        c.run("put", "--replace", "-", path, data=os.urandom(MIB))
    has_recovered = within(60, lambda: is_copied("5s"))
    save = c.attempt("put", "-", "/new", "--timeout", "10s", data=os.urandom(MIB), region="west")
    promise(
        has_recovered and save.returncode == 0,
        f"19 MiB are listed, and the retention is 2 s, but a minute later west has not copied them, and a save there says {save.stderr.decode().strip()!r}\n{c.run('df', '-h').decode()}",
    )
    print("held")
