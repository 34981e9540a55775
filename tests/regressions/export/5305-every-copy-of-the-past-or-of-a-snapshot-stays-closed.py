"""X12, N5, I6: no copy of the past, or of a snapshot, is open to a user whom the cluster refuses it."""

import os
import time
from datetime import UTC, datetime

import fsspec
from rig import Cluster, promise

os.umask(0o022)
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--keep-erased", "1h") as c:
    c.run("mkdir", "-p", "/job/closed", "/home/jobs")
    for name in "token", "model", "closed/list":
        c.run("put", "-", f"/job/{name}", data=b"text")
    time.sleep(1)
    then = datetime.now(UTC).isoformat()
    time.sleep(1)
    c.run("chmod", "600", "/job/token")
    c.run("chmod", "700", "/job/closed", "/home")
    c.run("mv", "/job/token", "/job/moved")
    c.run("snapshot", "create", "/home/jobs", "private")
    c.run("snapshot", "create", "/job", "public")
    c.run("backup", "create", c.root / "backup")

    def modes(top: str, *names: str) -> list[str]:
        return [f"{(c.root / top / name).stat().st_mode & 0o777:o}" for name in names]

    c.run("get", "-r", "--at", then, "/job", c.root / "get")
    listed = [it["path"] for it in c.json("export", "--at", then, "/job", c.root / "export")["not_kept"]]
    promise(sorted(listed) == ["/job/closed", "/job/token"], f"`export` lists {listed}")
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    fs.get("/job", str(c.root / "python"), recursive=True, at=then)
    for top in "get", "export", "python":
        found = modes(top, "token", "closed", "model")
        promise(found == ["600", "700", "644"], f"{top} gives {found}")
    c.run("get", "--at", then, "/job/token", c.root / "lone-get")
    c.run("export", "--at", then, "/job/token", c.root / "lone-export")
    promise((found := modes("", "lone-get", "lone-export")) == ["600", "600"], f"one file gets {found}")

    (c.root / "existing").mkdir()
    c.run("get", "-r", "/.snapshots", c.root / "existing")
    c.run("cp", "-r", "/.snapshots", "/all")
    c.run("export", "/all", c.root / "cp")
    c.run("backup", "get", c.root / "backup", "/.snapshots", "--to", c.root / "recovered")
    for top in "existing", "cp", "recovered":
        promise((found := modes(top, "private", "public")) == ["700", "755"], f"{top} gives {found}")
