#!/usr/bin/env python3
"""Owed: nothing that an unprivileged user does stops root's mount from serving the others.

Instead: the mount reads a caller's path from its memory, and the user maps a page that never comes over that path. The lookup is
never answered, and the kernel keeps its directory locked. A stopped mount stands in here for a FUSE file system of the user's own.
"""
import signal, subprocess, sys
from rig import Cluster, given, promise, within

MALLORY = """
import ctypes, mmap, os, random, sys, threading, time
from ctypes import c_int, c_long, c_void_p
os.setgroups([]); os.setgid(1002); os.setuid(1002)
libc, slow = ctypes.CDLL(None), os.open(sys.argv[2], os.O_RDONLY)
libc.mmap.restype, libc.mmap.argtypes = c_void_p, [c_void_p, c_long, c_int, c_int, c_int, c_long]
MAP_FIXED = 0x10
print(flush=True); input()
end = time.monotonic() + 10
while time.monotonic() < end and threading.active_count() < 200:
    page = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    path = f"{sys.argv[1]}/{random.random()}".encode()
    ctypes.memmove(page, path, len(path))
    walk = threading.Thread(target=libc.access, args=[c_void_p(page), 0])
    walk.start(), time.sleep(random.random() / 2000)
    libc.mmap(page, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | MAP_FIXED, slow, 0)
    walk.join(0.05)
print(flush=True); input()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.root.chmod(0o711)
    slow, mount = c.mount(), c.mount()
    c.run("put", "-", "/file", data=b"somebody else's"), c.run("chmod", "644", "/file")
    mallory = subprocess.Popen([sys.executable, "-c", MALLORY, mount, slow / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    try:
        given(mallory.stdout.readline(), "the user's program failed")
        c.mounts[slow].send_signal(signal.SIGSTOP)
        mallory.stdin.write(b"\n")
        given(mallory.stdout.readline(), "the user's program failed")
        other = subprocess.Popen(["sh", "-c", f"cat {mount}/file && mkdir {mount}/new"], stdout=subprocess.DEVNULL)
        is_served = within(30, lambda: other.poll() is not None) and other.returncode == 0
    finally:
        c.mounts[slow].send_signal(signal.SIGCONT)
        mallory.kill(), mallory.wait()
    other.wait()
    promise(is_served, "another user's calls hung for 30 s")
