"""Owed (M7, H8): a reader keeps its open file, also while its mount is stopped.

Instead: a mount that is stopped right after an open, for longer than the retention period, loses a short removed file, and `read` gives EIO.
So it does a file of any length that is open to update, or that is opened beside a thousand others.
"""

import os
import resource
import signal
import subprocess

from rig import Cluster, given, promise, within

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "2s") as c:
    data, readers = os.urandom(900_000), {}
    cases = {"read": "<", "update": "<>", "crowd": "<"}
    for name in [*cases, "other"]:
        c.run("put", "-", f"/{name}", data=data)
    c.run("put", "-", "/unread", data=os.urandom(20_000_000))
    used = lambda: c.json("df")[0]["used_bytes"]
    given(within(30, lambda: used() > 20_000_000), "the files take no room")
    for name, how in cases.items():
        mount = c.mount()
        if name == "crowd":
            # They go to another process, since each child of this one would wait for the stopped mount to close them.
            others = [os.open(mount / "other", os.O_RDONLY) for _ in range(1500)]
            holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=others)
            for fd in others:
                os.close(fd)
        command = ["sh", "-c", f'exec 3{how} "$0"; echo; read _; exec cat <&3', mount / name]
        readers[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        readers[name].stdout.readline()
        c.mounts[mount].send_signal(signal.SIGSTOP)
    c.run("rm", *(f"/{name}" for name in cases)), c.run("rm", "/unread")
    given(within(60, lambda: used() < 20_000_000), "a file that was removed later is not purged")
    for process in c.mounts.values():
        process.send_signal(signal.SIGCONT)
    lost = [name for name, reader in readers.items() if reader.communicate(b"\n")[0] != data]
    holder.communicate()
    promise(not lost, f"these open files were purged: {lost}")
