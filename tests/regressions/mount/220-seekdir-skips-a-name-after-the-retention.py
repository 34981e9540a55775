#!/usr/bin/env python3
"""D1: after `seekdir`, `readdir` goes on where `telldir` was called, or fails.

Once the snapshot of an open directory had been pruned, the position was counted in a new one. If an earlier name had been
removed, a file that had been there throughout was silently left out.
"""
import ctypes, errno
from rig import *

FILES, NAME_OFFSET = 1100, 19

libc = ctypes.CDLL(None, use_errno=True)
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
libc.telldir.restype = ctypes.c_long


def read(stream):
    """The next name, or else the errno, which is 0 at the end."""
    ctypes.set_errno(0)
    entry = libc.readdir(stream)
    return ctypes.string_at(entry + NAME_OFFSET).decode() if entry else ctypes.get_errno()


def read_through(path):
    """An open directory at its end, an early position, and the name there."""
    stream = ctypes.c_void_p(libc.opendir(bytes(path)))
    given(all(isinstance(read(stream), str) for _ in range(10)), "the listing did not begin")
    position, name = ctypes.c_long(libc.telldir(stream)), read(stream)
    while isinstance(read(stream), str):
        pass
    return stream, position, name


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 1, "--retention", "1s") as c:
    (local := c.root / "data").mkdir()
    for n in range(FILES):
        (local / f"f{n:04}").touch()
    c.run("put", "-r", local, "/changed"), c.run("put", "-r", local, "/same")
    mount = c.mount()
    changed, same = read_through(mount / "changed"), read_through(mount / "same")

    def seek(stream, position, _):
        libc.seekdir(stream, position)
        return read(stream)

    def is_pruned():
        c.run("touch", "/scratch"), c.run("rm", "/scratch")
        return b"retention" in c.attempt("ls", "--at", then, "/changed").stderr

    c.run("touch", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    c.run("rm", "/same/f1099"), c.run("rm", "/changed/f0000")
    given(within(120, is_pruned), "nothing was pruned")
    promise((got := seek(*changed)) in (changed[2], errno.ESTALE), f"seekdir to {changed[2]} led to {got}")
    promise((got := seek(*same)) == same[2], f"with no change before it, seekdir to {same[2]} led to {got}")
    libc.rewinddir(changed[0])
    promise(read(changed[0]) == ".", "rewinddir did not begin anew")
    print("held")
