#!/usr/bin/env python3
"""Owed (L4): once a lock is lost, its holder's writes are refused.

Instead those of a daemon, which has inherited its lock from a process that has ended, go through if a stranger has got that process's id.
"""
import ctypes, fcntl, struct
from rig import *

SYS_CLONE3 = 435


def start_with_id(pid):
    """Starts a process that only sleeps. False if another has that id."""
    wanted = ctypes.c_int(pid)
    arguments = struct.pack("11Q", 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(wanted), 1, 0)
    child = ctypes.PyDLL(None).syscall(ctypes.c_long(SYS_CLONE3), arguments, ctypes.c_long(len(arguments)))
    if child == 0:
        os.execlp("sleep", "sleep", "600")
    return child == pid


with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    here, there = c.mount(), c.mount()
    (there / "lock").touch()
    daemon = 'exec 9< lock 8<&0; flock 9 & echo $!; wait; (read _ <&8; mkdir late) &'
    starter = subprocess.Popen(["bash", "-c", daemon], cwd=here, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    taker = int(starter.stdout.readline())
    os.waitpid(starter.pid, 0)
    given(within(20, lambda: start_with_id(taker)), "the id cannot be had")
    try:
        c.mounts[here].send_signal(signal.SIGSTOP)
        fcntl.flock(os.open(there / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        c.mounts[here].send_signal(signal.SIGCONT)
        starter.stdin.close()
        said = starter.stdout.read()
    finally:
        os.kill(taker, signal.SIGKILL)
    promise(not (there / "late").exists(), "the daemon made a directory after its lock had gone to another mount")
    given(b"Stale" in said, f"it failed otherwise: {said}")
