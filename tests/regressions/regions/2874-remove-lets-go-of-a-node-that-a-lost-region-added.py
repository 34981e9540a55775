"""O6, P6d: `admin remove` refuses a node of a lost region, which may have what no other region has.

Instead, of one that was added after the cut, it says "can be switched off", and deletes its file.
"""

from rig import Cluster, promise

NEW = "east-storage-1"

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    address = c.run("dev", "address", c.dir, "east").decode().strip()
    c.run("sync", region="west")
    c.dev("cut", "east")
    c.run("admin", "add", NEW, address, "--disk", f"../data/{NEW}/disk-1:1GiB")
    c.kill(*(f"east-meta-{n}" for n in (1, 2, 3)))
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    done = c.attempt("admin", "remove", NEW, region="west")
    has_file = (c.dir / "nodes" / f"{NEW}.toml").exists()
    promise(b"is lost" in done.stderr and has_file, f"it says {done.stdout + done.stderr}; file kept: {has_file}")
