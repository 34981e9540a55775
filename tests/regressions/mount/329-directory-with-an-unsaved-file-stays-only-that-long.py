#!/usr/bin/env python3
"""Owed: no other machine can take away a directory in which a file is being created, by any call. Once that file is gone, it can.

Instead `rmdir`, a rename over the directory and `tidewater rm -r` succeeded, and the file could not be saved.
"""
import errno, os, subprocess, sys
from rig import Cluster, promise, within

WRITER = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | int(sys.argv[2])); os.write(fd, b"result"); print(flush=True); input(); os.close(fd)"""


def begin(path, flags):
    path.parent.mkdir()
    writer = subprocess.Popen([sys.executable, "-c", WRITER, path, str(flags)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    # That open may have returned before the primary heard of it. These wait for that, and take no lease themselves.
    promise(is_refused(os.rmdir, path.parent), "the writer's own mount has removed its directory")
    c.run("sync", region="west")
    return writer


def is_refused(call, *paths):
    try:
        call(*paths)
    except OSError as error:
        return error.errno == errno.ENOTEMPTY


def case(name, flags, is_kept):
    writer = begin(west / name / "out", flags)
    was_kept = is_kept(name)
    writer.communicate(b"\n")
    if not was_kept or writer.returncode or (east / name / "out").read_bytes() != b"result":
        return f"{name}: the directory was not kept"
    (east / name / "out").unlink(), (east / name).rmdir()


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as c:
    east, west = c.mount("east"), c.mount("west")
    (east / "spare").mkdir()
    cases = [
        ("rmdir", os.O_TRUNC, lambda name: is_refused(os.rmdir, east / name)),
        ("exclusive", os.O_EXCL, lambda name: is_refused(os.rmdir, east / name)),
        ("rename", 0, lambda name: is_refused(os.rename, east / "spare", east / name)),
        ("command", os.O_TRUNC, lambda name: b"not empty" in c.attempt("rm", "-r", f"/{name}").stderr),
    ]
    wrong = [it for it in (case(*it) for it in cases) if it]
    promise(not wrong, str(wrong))

    killed = begin(west / "killed" / "out", os.O_TRUNC)
    killed.kill(), killed.wait()
    # The kernel tells the mount of the last close only afterwards.
    promise(within(20, lambda: not is_refused(os.rmdir, east / "killed")) and not (east / "killed").exists(), "a killed writer's file keeps its directory")
    print("ok")
