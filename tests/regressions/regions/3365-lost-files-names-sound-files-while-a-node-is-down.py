"""Owed (F6): `lost-files` names exactly the listed files that cannot be read.

Instead, two storage nodes return with old disks while the third is down, and it also names older files that both of them have and serve.
CONTROL=1 restarts the two with their current disks.
"""

import os
import shutil

from rig import Cluster, given, promise, within

STORAGE = [f"east-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 16) as c:

    def save(name: str, count: int) -> None:
        for n in range(count):
            (c.root / name / str(n % 50)).mkdir(parents=True, exist_ok=True)
            (c.root / name / str(n % 50) / str(n)).write_bytes(os.urandom(2000))
        c.run("put", "-r", c.root / name, f"/{name}")

    save("older", 500)
    c.kill(*STORAGE[:2])
    for name in STORAGE[:2]:
        shutil.copytree(c.dir / "data" / name, c.root / name)
    c.start(*STORAGE[:2])
    c.run("admin", "wait-healthy")
    # The registry names at most 4,096 lost spans, so the volumes stay suspect. So they do during any audit.
    save("newer", 5000)
    c.kill(*STORAGE)
    for name in [] if os.environ.get("CONTROL") == "1" else STORAGE[:2]:
        shutil.rmtree(c.dir / "data" / name)
        shutil.copytree(c.root / name, c.dir / "data" / name)
    c.start(*STORAGE[:2])

    def sound_but_named() -> list[str]:
        done = c.attempt("admin", "lost-files", "--timeout", "5s")
        paths = [it.split()[-1] for it in done.stdout.decode().splitlines()[1:]]
        print(done.returncode, len(paths), done.stderr[-200:], flush=True)
        return [it for it in paths if it.startswith("/older/")]

    named = []
    within(25, lambda: named.extend(sound_but_named()) or named)
    is_sound = lambda path: c.attempt("cat", path, "--timeout", "5s").stdout == (c.root / path[1:]).read_bytes()
    given(all(map(is_sound, named[:5])), "the older files cannot be read")
    promise(not named, f"lost-files names {len(named)} older files as lost, and those that were tried read back whole")
