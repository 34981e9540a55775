#!/usr/bin/env python3
"""Owed: nothing that one user does with his own memory holds up a mount.

Instead the mount reads the list of buffers of a long `writev` on the threads that serve everybody. Each writer here swaps
that list for a page that never comes, once the kernel has read it.
"""
from rig import *

WRITER = """
import ctypes, mmap, os, struct, sys, threading, time
libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(1 << 16)
stalled, log, page = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_APPEND), mmap.mmap(-1, 4096)
page[:16] = struct.pack("QQ", ctypes.addressof(buffer), len(buffer))
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(page)))
print(flush=True), input()
(thread := threading.Thread(target=libc.writev, args=(log, address, 1))).start()
while not any(it in open(f"/proc/self/task/{thread.native_id}/wchan").read() for it in ("request", "fuse")):
    time.sleep(0.01)
MAP_FIXED = 0x10
libc.mmap(address, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_PRIVATE | MAP_FIXED, stalled, ctypes.c_long(0))
print(flush=True), input()
"""

def stop(process):
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/f", data=b"bytes")
    mount, other = c.mount(), c.mount()
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    writers = [subprocess.Popen([sys.executable, "-c", WRITER, other / "f", mount / f"log{n}"], **pipes) for n in range(8)]
    try:
        given(all(it.stdout.readline() for it in writers), "a writer failed")
        stop(c.mounts[mount]), stop(c.mounts[other])
        [it.stdin.write(b"\n") for it in writers]
        given(all(it.stdout.readline() for it in writers), "a writer failed")
        c.mounts[mount].send_signal(signal.SIGCONT)
        is_written = lambda: all(len(os.listdir(f"/proc/{it.pid}/task")) == 1 for it in writers)
        promise(within(30, is_written), "the mount's threads wait for their callers' memory")
        promise((mount / "f").read_bytes() == b"bytes", "the mount no longer reads")
    finally:
        c.mounts[other].kill()
        [it.kill() for it in writers]
