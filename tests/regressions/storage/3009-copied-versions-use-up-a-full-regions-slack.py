"""Owed (H5, P10, O8): a full region frees its replaced versions, copies what then fits, and keeps its slack for repair.

West is full. Some files that have a copy (`cp`) are replaced by small ones. Those replacements are copied into the slack, as if that freed
the old bytes, which the copies keep. With the slack gone, the replacements that would free room are never copied: 2414 again.

CONTROL=1 makes the same changes, but replaces the files without a copy first.
"""

import os

from rig import Cluster, given, promise, within

CONTROL, MIB = os.environ.get("CONTROL") == "1", 1 << 20

with Cluster("--regions", 2, "--storage-nodes", 6, "--shards", 4, "--disk-size", "32MiB", "--retention", "2s") as c:
    for name in [f"west-storage-{n}" for n in range(1, 7)]:
        config = c.dir / "nodes" / f"{name}.toml"
        c.dev("stop", name)
        config.write_text(config.read_text().replace(f"size = {32 * MIB}", f"size = {16 * MIB}"))
        c.start(name)
    is_copied = lambda wait: c.attempt("sync", "--contents", "--timeout", wait, region="west").returncode == 0
    files = [f"/large-{n}" for n in range(15)]
    for path in files:
        c.run("put", "-", path, data=os.urandom(4 * MIB - 65536))
    given(is_copied("30s"), "the large files were not copied")
    for path in files[:7]:
        c.run("cp", path, f"{path}.kept")

    rounds = [(files[:7], MIB // 2), (files[7:], MIB)]
    for paths, size in reversed(rounds) if CONTROL else rounds:
        for path in paths:
            c.run("put", "--replace", "-", path, data=os.urandom(size))
        within(20, lambda: is_copied("2s"))
    has_recovered = within(40, lambda: is_copied("2s"))
    promise(
        has_recovered,
        f"39 MiB are listed, where 60 fit, but a minute later west is still full:\n{c.run('df', '-h').decode()}",
    )
