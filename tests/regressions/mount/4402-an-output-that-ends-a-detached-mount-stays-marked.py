"""Owed (M24): an output can be moved once its last descriptor has gone and all of it is saved.

Instead, if that descriptor was the last thing to hold a mount after `umount -l`, the kernel ends the connection before
the mount has read the release. The job exits with 0, all of its output is saved, and nobody can ever move that.

A mount mostly loses that race. Here it always does: a socket holds the file until the mount is paused.
"""

import os
import signal
import socket
import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (spool := c.root / "spool").mkdir()
    mount, (sender, holder) = c.mount("east", "--spool", spool), socket.socketpair()
    with (mount / "output").open("wb") as file:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
        socket.send_fds(sender, [b"."], [file.fileno()])
    subprocess.run(["umount", "-l", mount], check=True)
    job.communicate(b"whole")
    c.mounts[mount].send_signal(signal.SIGSTOP)
    os.waitpid(c.mounts[mount].pid, os.WUNTRACED)
    holder.close()
    c.mounts[mount].send_signal(signal.SIGCONT)
    given(job.returncode == 0 and c.mounts[mount].wait(60) == 0, "the job or its mount has failed")
    given(c.run("cat", "/output") == b"whole", "the output was not saved")
    c.mount("east", "--spool", spool)
    promise(within(5, lambda: c.attempt("mv", "/output", "/final").returncode == 0), "a whole output cannot be moved")
