#!/usr/bin/env python3
"""A limit: a voter whose store is damaged waits while its disk has no room for a second copy, and then catches up by itself.

To erase first would risk a last copy. The script needs leave to mount a tmpfs.
"""

import os, re, subprocess
from rig import *

B = "east-meta-2"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 16) as c:
    data, config, files = Path(c.nodes(name=B)[0]["data_dir"]), c.dir / "nodes" / f"{B}.toml", c.root / "files"
    c.kill(B)
    config.write_text(re.sub(r'cache = ".*"', 'cache = "16 MiB"', config.read_text()))
    c.start(B)
    files.mkdir()
    for n in range(2000):
        (files / str(n)).write_bytes(os.urandom(1000))
    for n in range(20):
        c.run("put", "-r", files, f"/{n}")
    c.run("admin", "wait-healthy")
    c.kill(B)

    data.rename(c.root / "copy")
    data.mkdir()
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "none", data]).returncode == 0,
        "no leave to mount",
    )
    c.mounts[data] = subprocess.Popen(["true"])
    subprocess.run(["cp", "-a", f"{c.root}/copy/.", data], check=True)
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + (30 << 20)}", data], check=True)
    with open(max((data / "store/keyspaces/1/tables").iterdir(), key=lambda it: it.stat().st_size), "r+b") as table:
        table.seek(100_000)
        table.write(b"rot")
    (data / "store.damage").write_text("as a node leaves it when it meets the block")

    starting = subprocess.Popen([BINARY, "dev", "start", c.dir, B], stderr=subprocess.DEVNULL)
    is_healthy = lambda: c.attempt("admin", "wait-healthy", "--timeout", "1s").returncode == 0
    lacks_room = lambda: re.search("waiting for room|could not be copied", (c.dir / f"logs/{B}.log").read_text())
    given(within(120, lambda: lacks_room() or is_healthy()), "the voter neither waits nor catches up")
    waits = not within(20, is_healthy)
    starting.kill()
    promise(c.run("cat", "/19/1999") == (files / "1999").read_bytes(), "the others do not serve")
    subprocess.run(["mount", "-o", "remount,size=1g", data], check=True)
    promise(within(120, is_healthy), "the voter still waits, though it has room")
    promise(waits, "the voter made room by erasing what may be the last copy")
