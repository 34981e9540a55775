"""F7: `admin rejoin` lists all that it would give up, and with `--export` goes on only once all of that is copied out.

It lists nothing without `--export`. With it, it leaves out removals, special files, attributes, and replaced and unfinished versions.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
KILLED = "import os; f = os.open('draft', os.O_CREAT | os.O_WRONLY); os.write(f, b'half'); os.kill(os.getpid(), 9)"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("mkdir", "/d", "/same")
    for path in ("/d/gone", "/same/file"):
        c.run("put", "-", path, data=b"old")
    c.run("snapshot", "create", "/same", "deleted")
    east, large = c.mount("east"), os.urandom(5000)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "east")
    c.run("rm", "/d/gone")
    c.run("chmod", "700", "/d")
    c.run("snapshot", "delete", "deleted")
    c.run("put", "-", "/d/twice", data=b"first")
    c.run("put", "--replace", "-", "/d/twice", data=large)
    os.mkfifo(east / "pipe")
    subprocess.run([sys.executable, "-c", KILLED], cwd=east)
    given(within(30, lambda: b"unfinished" in c.attempt("history", "/draft").stdout), "no unfinished version")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.run("put", "-", "/d/western", region="west")
    c.dev("heal")

    rejoin = lambda *words: c.attempt("admin", "rejoin", "east", *words, region="west")
    c.start(*EAST[:3])
    done = rejoin()
    lines = {
        " ".join(word for word in it.replace(":", "").split() if not word.isdigit())
        for it in done.stdout.decode().splitlines()
    }
    due = {
        "/d/twice",
        "removed /d/gone",
        "removed /.snapshots/deleted",
        "attributes /d",
        "special /pipe",
        "replaced /d/twice",
        "unfinished /draft",
    }
    promise(done.returncode == 1 and lines == due, f"without --yes it lists {lines}: {done.stderr}")

    out = c.root / "out"
    done = rejoin("--export", out, "--yes", "--timeout", "10s")
    promise(done.returncode != 0, "it went on though /d/twice could not be read")
    c.start(*EAST[3:])
    for _ in range(2):
        done = rejoin("--export", out, "--yes")
        promise(done.returncode == 0, f"it fails: {done.stderr}")
    saved = sorted(it.read_bytes() for it in out.rglob("*") if it.is_file() and it.suffix != ".jsonl")
    promise(saved == sorted([b"first", b"half", large]), f"it exported {[it[:10] for it in saved]}")
