"""Owed (M24): no other client moves or links an output unless its job has closed it and all of it is saved.

A mount that ends under a running job ends the job's drafts too, and the next mount saves what the spool has. Neither
is the job's close.
"""

import errno
import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from rig import Cluster, given, promise, within


def start(output: Path) -> subprocess.Popen[bytes]:
    """A job that has printed its start, whose launcher has closed its own descriptor before that."""
    with output.open("wb") as file:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.DEVNULL, bufsize=0)
    job.stdin.write(b"start")
    given(within(30, lambda: c.attempt("cat", f"/{output.name}").stdout == b"start"), "the start was not saved")
    return job


def is_refused(name: str, verb: str = "mv") -> bool:
    done = c.attempt(verb, f"/{name}", f"/{name}.final")
    return done.returncode == 1 and b"still open" in done.stderr


def errno_of(call: Callable[[], object]) -> int | None:
    try:
        call()
    except OSError as error:
        return error.errno
    return None


ENDS: dict[str, Callable[[Path], object]] = {
    "killed": lambda mount: c.mounts[mount].kill(),
    "terminated": lambda mount: c.mounts[mount].send_signal(signal.SIGTERM),
    "aborted": lambda mount: subprocess.run(["umount", "-fl", mount], check=True),
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (spool := c.root / "spool").mkdir()
    own, other = c.mount(), c.mount()

    job = start(own / "running")
    promise(is_refused("running") and is_refused("running", "ln"), "the output of a running job was published")
    promise(errno_of(lambda: (other / "running").rename(other / "f")) == errno.EPERM, "another mount moved it")
    promise(errno_of(lambda: (own / "running").rename(own / "renamed")) is None, "its own mount did not move it")
    promise(is_refused("renamed"), "that move ended the output")
    job.communicate()
    promise(within(30, lambda: not is_refused("renamed")), "a whole output stays marked")
    promise(c.run("cat", "/renamed.final") == b"start", "it has other bytes")

    for how, end in ENDS.items():
        job = start((mount := c.mount("east", "--spool", spool)) / how)
        job.stdin.write(b", middle")
        end(mount)
        c.mounts[mount].wait(60)
        job.communicate(b", end")
        given(job.returncode != 0, f"the job of the {how} mount has not failed")
    last = c.mount("east", "--spool", spool)
    for how in ENDS:
        promise(is_refused(how), f"the start was moved after its mount was {how}")
        subprocess.run(["sh", "-c", f"echo whole > {last / how}"], check=True)
        promise(within(30, lambda how=how: not is_refused(how)), "a whole output in its place cannot be moved")
        promise(c.run("cat", f"/{how}.final") == b"whole\n", "it has other bytes")

    # The job's second write is refused, and it exits in good order.
    c.run("mkdir", "/small")
    c.run("quota", "set", "/small", "--bytes", "1000")
    with (own / "small/failed").open("wb") as file:
        job = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.DEVNULL)
    job.communicate(os.urandom(5000))
    given(job.returncode != 0, "the job has not failed")
    promise(is_refused("small/failed"), "the output of a failed write was moved")
