"""Owed (B2): `remove` refuses, and `drain` does not say that a node can be switched off, while its disks keep erased blocks,
unless `--drop-kept` is given.

Instead, if the registry's leader has restarted since the node was last heard, both exit with 0 and say that it can be switched off.
What is not known counts as nothing kept. The disk has blocks of purged files, which a backup that is still good needs.
"""

import os

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
NODE = "east-storage-1"

with Cluster(
    "--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 4, "--keep-erased", "1h", "--retention", "2s"
) as c:
    for n in range(20):
        c.run("put", "-", f"/file-{n}", data=os.urandom(300_000))
    c.run("backup", "create", c.root / "backup")
    c.run("rm", *(f"/file-{n}" for n in range(20)))
    given(
        within(60, lambda: all(it["kept_bytes"] == it["used_bytes"] for it in c.json("admin", "disks"))),
        "the files were not erased",
    )
    for verb in ("drain", "remove"):
        done = c.attempt("admin", verb, NODE)
        given(done.returncode == 1 and b"--drop-kept" in done.stderr, f"{verb}: exit {done.returncode}: {done.stderr}")

    c.dev("stop", NODE)
    if not CONTROL:
        c.dev("stop", "east-meta-1")
        c.start("east-meta-1")
    said = [c.attempt("admin", verb, NODE) for verb in ("drain", "remove")]
    said = [it.stdout.decode().strip() for it in said if it.returncode == 0]
    kept = sum(it.stat().st_size for it in (c.dir / "data" / NODE).glob("*/kept/**/*") if it.is_file())
    given(kept > 0, "the node keeps nothing")
    promise(not said, f"its disk keeps {kept} bytes, and with no --drop-kept the commands say {said}")
