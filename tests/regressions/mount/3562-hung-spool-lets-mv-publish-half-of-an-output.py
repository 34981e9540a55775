"""Owed (M24): in `job > tmp 2>&1; mv tmp final`, the `mv` fails unless all of the output is saved.

Instead a spool that stalls for longer than the timeout fails the job's write, and `mv` then replaces `final` with the start
of the output. With CONTROL=1 the spool does not stall. Needs root, for a loop device.
"""

import contextlib
import os
import shutil
import subprocess
import threading

from rig import Cluster, given, promise, within


def run(*command):
    given(subprocess.run(list(map(str, command)), capture_output=True).returncode == 0, f"{command} failed")


with (
    Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c,
    contextlib.ExitStack() as undo,
):
    spool = c.root / "spool"
    spool.mkdir()
    run("truncate", "-s", "128M", c.root / "disk")
    run("mkfs.ext4", "-q", c.root / "disk")
    run("mount", "-o", "loop", c.root / "disk", spool)
    undo.callback(subprocess.run, ["umount", "-l", spool])
    mount = c.mount("east", "--spool", spool, "--timeout", "5s")
    c.run("put", "-", "/final", data=b"old\n")
    shell = subprocess.Popen(["bash", "-c", "cat > tmp 2>&1; mv tmp final"], cwd=mount, stdin=-1, bufsize=0)
    undo.callback(shell.kill)
    lines = [b"line %03d\n" % n * 6000 for n in range(900)]
    rest = iter(lines)

    def feed():
        with contextlib.suppress(BrokenPipeError):
            shell.stdin.write(next(rest, b""))

    def is_spooled():
        # Feeding comes in bursts, since every periodic save empties the spool.
        for _ in range(40):
            feed()
        return shutil.disk_usage(spool).used > used

    used = shutil.disk_usage(spool).used
    given(within(30, is_spooled), "the output never reached the spool")
    undo.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool], capture_output=True)
    if not os.environ.get("CONTROL"):
        run("fsfreeze", "--freeze", spool)
        # The length of the fault: four timeouts.
        thaw = threading.Timer(20, run, ["fsfreeze", "--unfreeze", spool])
        thaw.start()
    for _ in lines:
        feed()
    shell.stdin.close()
    given(within(60, lambda: shell.poll() is not None), "the shell does not end")
    final = c.run("cat", "/final")
    promise(
        final in (b"old\n", b"".join(lines)),
        f"mv exited with {shell.returncode}, and final has {len(final)} of {len(b''.join(lines))} bytes: {final[-90:]}",
    )
