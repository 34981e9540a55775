"""Owed (Y8; python.md: "An append is saved at its close too: whole, after whatever others have appended by then"): as with `O_APPEND`
on a mount, it goes on the end of the version that the name has then.

Instead the close raises ESTALE and the bytes are gone, if the name has been given a file whose bytes were first written in another directory, or had
such a file and has been rewritten. The very same calls succeed if all files come from one directory.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml")
    failures = []
    for n in range(8):
        log, draft = f"/logs-{n}/log", f"/logs-{n}/draft" if CONTROL else f"/drafts-{n}/draft"
        fs.pipe(log, b"old\n")
        try:
            with fs.open(log, "ab") as appender:
                appender.write(b"line\n")
                c.run("mkdir", "-p", os.path.dirname(draft))
                c.run("put", "-", draft, data=b"header\n")
                c.run("mv", draft, log)
        except OSError as error:
            failures.append(error)
        else:
            promise(fs.cat(log) == b"header\nline\n", f"the log has {fs.cat(log)}")
    promise(not failures, f"{len(failures)} of 8 appends were not saved: {failures[:1]}")
