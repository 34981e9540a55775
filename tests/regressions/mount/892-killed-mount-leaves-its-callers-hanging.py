#!/usr/bin/env python3
"""Owed: after kill -9 of a mount, its callers get an error.

Instead: they hang. One of the mount's threads was telling the kernel that a file has grown, which waits for a read of that file.
Only the end of the mount would end that read, and the mount cannot end before that thread does.
"""
from rig import *

def waits_in(pid, *places):
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if any(place in (task / "wchan").read_text() for place in places):
                return True
    return False

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    size = 20_000_100
    c.run("put", "-", "/f", data=os.urandom(size))
    reader = subprocess.Popen([sys.executable, "-c", f"""if True:
        import os, sys
        fd = os.open("{a}/f", os.O_RDONLY)
        print(fd, flush=True), sys.stdin.readline(), os.pread(fd, 10, {size - 50})"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    fd, looker = int(reader.stdout.readline()), None
    try:
        for node in c.nodes(role="storage"):
            c.signal(node["name"], signal.SIGSTOP)
        reader.stdin.write(b"\n"), reader.stdin.flush()
        # The kernel does not always say where a thread waits, and the promise is owed anyway.
        within(10, lambda: waits_in(reader.pid, "folio", "page", "request_wait"))
        with open(b / "f", "ab") as file:
            file.write(b"line")
        looker = subprocess.Popen(["sh", "-c", f"while stat -L /proc/{reader.pid}/fd/{fd}; do sleep 0.2; done"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        within(10, lambda: waits_in(c.mounts[a].pid, "folio", "page"))
        for task in Path(f"/proc/{c.mounts[a].pid}/task").iterdir() if "with-its-child" in sys.argv else ():
            [os.kill(int(child), signal.SIGKILL) for child in (task / "children").read_text().split()]
        c.mounts[a].kill()
        promise(within(20, lambda: reader.poll() is not None), "the reader still waits, 20 s after the mount was killed")
    finally:
        subprocess.run(["umount", "-f", a], stderr=subprocess.DEVNULL)
        reader.kill(), looker and looker.kill()
