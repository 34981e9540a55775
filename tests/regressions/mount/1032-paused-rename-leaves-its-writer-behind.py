#!/usr/bin/env python3
"""Owed (M5, P6): a writer that has renamed its open file can go on, however long the mount was paused during the rename.

If the pause outlasted the retention period, the rename returned 0, but the next save went to the old name and gave ESTALE.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--retention", "1s", "--rtt", 400) as c:
    west = c.mount("west")
    writer = subprocess.Popen([sys.executable, "-c", f"""if True:
        import os, sys
        fd = os.open("{west}/old", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(fd, b"one "), os.fsync(fd), print(flush=True)
        os.rename("{west}/old", "{west}/new")
        os.write(fd, b"two"), os.close(fd)"""], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    writer.stdout.readline()
    deadline = time.monotonic() + 60
    while c.attempt("stat", "/new").returncode:
        given(time.monotonic() < deadline, "the rename does not arrive")
    c.mounts[west].send_signal(signal.SIGSTOP)
    time.sleep(8)
    c.mounts[west].send_signal(signal.SIGCONT)
    said = writer.communicate(timeout=120)[1].splitlines()[-1:]
    promise(c.run("cat", "/new") == b"one two", f"the writer said {said}")
    print("held")
