"""Owed (I6): `export` gives nobody a right that the original withheld, or lists what it could not keep.

Instead, the copy of a private file keeps the NFSv4 ACL that it has inherited, and the command says nothing. The target is a small
stand-in on FUSE for a share whose server gives each new file such an ACL, and keeps it at a `chmod`. CONTROL=1 has files inherit none.
"""

import ctypes
import errno
import os
import stat
import struct
import subprocess
import threading
from types import SimpleNamespace

from rig import Cluster, given, promise

ACL = b"system.nfs4_acl"
# One entry, which allows the user "stranger" to read.
INHERITED = {} if os.environ.get("CONTROL") else {ACL: struct.pack(">5I8s", 1, 0, 0, 1, 8, b"stranger")}
LOOKUP, FORGET, GETATTR, SETATTR, RENAME, OPEN, WRITE, SETXATTR = 1, 2, 3, 4, 12, 14, 16, 21
GETXATTR, LISTXATTR, REMOVEXATTR, INIT, OPENDIR, CREATE, BATCH_FORGET = 22, 23, 24, 26, 27, 35, 42
names, inodes = {}, [None, SimpleNamespace(mode=stat.S_IFDIR | 0o755, size=0, xattrs={})]


def attributes(number):
    return struct.pack("<6Q10I", number, inodes[number].size, *[0] * 7, inodes[number].mode, 1, *[0] * 5)


def entry(number):
    return struct.pack("<4Q2I", number, *[0] * 5) + attributes(number)


def answer(call, number, body):
    """The reply to a request, or an errno."""
    inode, word = inodes[number], lambda at: struct.unpack_from("<I", body, at)[0]
    texts = lambda at: body[at:].split(b"\0")
    sized = lambda value: value if word(0) else struct.pack("<2I", len(value), 0)
    if call == INIT:
        return struct.pack("<4I2HI", 7, 22, 0, 0, 0, 0, 4096)
    if call == LOOKUP:
        return entry(names[texts(0)[0]]) if texts(0)[0] in names else errno.ENOENT
    if call == CREATE:
        names[texts(16)[0]] = len(inodes)
        inodes.append(SimpleNamespace(mode=word(4), size=0, xattrs=dict(INHERITED)))
        return entry(len(inodes) - 1) + bytes(16)
    if call in (GETATTR, SETATTR):
        inode.mode = word(68) if call == SETATTR and word(0) & 1 else inode.mode
        return bytes(16) + attributes(number)
    if call == WRITE:
        inode.size = word(8) + word(16)
        return struct.pack("<2I", word(16), 0)
    if call == GETXATTR:
        return sized(inode.xattrs[texts(8)[0]]) if texts(8)[0] in inode.xattrs else errno.ENODATA
    if call == LISTXATTR:
        return sized(b"".join(it + b"\0" for it in inode.xattrs))
    if call == RENAME:
        names[texts(8)[1]] = names.pop(texts(8)[0])
    elif call == SETXATTR:
        inode.xattrs[texts(8)[0]] = body[len(body) - word(0) :]
    elif call == REMOVEXATTR:
        inode.xattrs.pop(texts(0)[0], None)
    else:
        return bytes(16) if call in (OPEN, OPENDIR) else errno.ENOSYS
    return b""


def serve(device):
    while True:
        try:
            request = os.read(device, 1 << 16)
        except OSError:
            return
        call, unique, number = struct.unpack_from("<IQQ", request, 4)
        if call not in (FORGET, BATCH_FORGET):
            reply = answer(call, number, request[40:])
            error, reply = (-reply, b"") if isinstance(reply, int) else (0, reply)
            os.write(device, struct.pack("<IiQ", 16 + len(reply), error, unique) + reply)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("put", "-", "/private", data=b"secret")
    c.run("chmod", "600", "/private")
    share, device = c.root / "share", os.open("/dev/fuse", os.O_RDWR)
    share.mkdir()
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    given(ctypes.CDLL(None).mount(b"share", bytes(share), b"fuse", 0, options) == 0, "the share cannot be mounted")
    threading.Thread(target=serve, args=[device], daemon=True).start()
    try:
        done = c.attempt("export", "/private", share / "copy")
    finally:
        subprocess.run(["umount", "-lc", share])
    said = (done.stdout + done.stderr).decode().strip()
    given(b"copy" in names or "acl" in said.lower(), f"nothing was exported: {said}")
    promise(
        "acl" in said.lower() or b"stranger" not in inodes[names[b"copy"]].xattrs.get(ACL, b""),
        f"the copy's ACL lets a stranger read it, and `export` says {said!r}",
    )
